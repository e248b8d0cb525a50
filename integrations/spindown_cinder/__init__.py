"""The OpenStack Cinder volume driver; see docs/guides/cinder.md."""
