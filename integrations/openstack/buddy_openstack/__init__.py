"""Cinder and Nova volume drivers for Buddy. See docs/openstack.md."""
