"""Drives the Firefox on PATH with Selenium, as Playwright cannot open a page in it."""

import os
import shutil
import sys
from contextlib import contextmanager

from selenium import webdriver

_DISABLED_PREFERENCES = [
    "app.normandy.enabled",
    "app.update.auto",
    "browser.region.update.enabled",
    "browser.safebrowsing.malware.enabled",
    "browser.safebrowsing.phishing.enabled",
    "browser.search.update",
    "datareporting.healthreport.uploadEnabled",
    "datareporting.policy.dataSubmissionEnabled",
    "datareporting.usage.uploadEnabled",
    "dom.push.connection.enabled",
    "extensions.getAddons.cache.enabled",
    "extensions.update.enabled",
    "media.gmp-manager.updateEnabled",
    "network.captive-portal-service.enabled",
    "network.connectivity-service.enabled",
    "toolkit.telemetry.enabled",
    "toolkit.telemetry.unified",
]
# The pages are files, so no request of a background service may resolve a name.
_PREFERENCES = dict.fromkeys(_DISABLED_PREFERENCES, False) | {
    "network.dns.disabled": True,
    "network.proxy.type": 0,
    "network.trr.mode": 5,
}


def find_program(name):
    search_path = os.pathsep.join([os.environ["PATH"], f"{sys.prefix}/geckodriver/bin"])
    if path := shutil.which(name, path=search_path):
        return path
    raise RuntimeError(f"{name} is not on PATH; install it, or install micromamba for scripts/test")


@contextmanager
def launch_firefox():
    options = webdriver.FirefoxOptions()
    options.binary_location, options.enable_bidi = find_program("firefox"), True
    options.add_argument("-headless")
    for name, value in _PREFERENCES.items():
        options.set_preference(name, value)
    # With a path, Selenium does not run its manager, which downloads programs and sends statistics.
    environment = os.environ | {"MOZ_CRASHREPORTER_DISABLE": "1"}
    service = webdriver.FirefoxService(find_program("geckodriver"), env=environment)
    with webdriver.Firefox(options, service) as driver:
        yield driver
