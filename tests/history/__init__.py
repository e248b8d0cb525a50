"""Records what NBD clients observe while real processes fail, and checks it offline."""
