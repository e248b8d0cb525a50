"""A headless Chromium that reaches no host other than that of its page."""

import os
import shutil
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from urllib.parse import urlsplit

from selenium import webdriver
from selenium.webdriver.chrome.service import Service


@contextmanager
def open_browser(url: str, directory: Path) -> Iterator[webdriver.Chrome]:
    """Yield a browser that shows url. Its profile and its downloads go to directory."""
    host = urlsplit(url).hostname or "localhost"
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium") or "chromium"
    for feature in ("gpu", "quic", "background-networking", "component-update", "sync"):
        options.add_argument(f"--disable-{feature}")
    options.add_argument("--headless")
    options.add_argument("--no-first-run")
    options.add_argument("--disable-dev-shm-usage")
    options.add_argument("--no-proxy-server")
    options.add_argument(f"--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE {host}")
    options.add_argument(f"--user-data-dir={directory}/profile")
    options.add_experimental_option("prefs", {"download.default_directory": str(directory)})
    if os.geteuid() == 0:
        options.add_argument("--no-sandbox")  # Chromium does not start as root without it.
    options.set_capability("goog:loggingPrefs", {"browser": "WARNING"})
    with webdriver.Chrome(
        service=Service(shutil.which("chromedriver") or "chromedriver"), options=options
    ) as driver:
        driver.get(url)
        yield driver
