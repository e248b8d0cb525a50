"""Runs Cinder's API, scheduler and volume service in one process, which needs no message broker.

Usage: cinder_services.py --config-file FILE
"""

import eventlet

eventlet.monkey_patch()

import sys  # noqa: E402

from cinder import objects  # noqa: E402

objects.register_all()

from cinder import rpc, service  # noqa: E402
from cinder.common import config  # noqa: E402
from cinder.db import migration  # noqa: E402
from oslo_log import log  # noqa: E402


def main() -> None:
    config.CONF(sys.argv[1:], project="cinder")
    log.setup(config.CONF, "cinder")
    migration.db_sync()
    rpc.init(config.CONF)
    service.Service.create(binary="cinder-scheduler").start()
    service.Service.create(
        binary="cinder-volume",
        host="localhost@spindown",
        service_name="spindown",
        coordination=True,
    ).start()
    service.WSGIService("osapi_volume").start()
    eventlet.event.Event().wait()


if __name__ == "__main__":
    main()
