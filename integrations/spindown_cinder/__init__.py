"""The OpenStack Cinder volume driver; see docs/cinder.md."""
