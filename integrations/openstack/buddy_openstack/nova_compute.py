#!/usr/bin/python3
"""nova-compute with Buddy's volume driver. It takes the same arguments."""

from nova.cmd import compute  # type: ignore[import]  # First, because it sets up eventlet.

from buddy_openstack.nova_driver import register_driver


def main() -> None:
    register_driver()
    compute.main()


if __name__ == "__main__":
    main()
