"""The console in a real Chromium, driven by what a person would see and press."""

import os
import shutil
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar

from selenium import webdriver
from selenium.common.exceptions import StaleElementReferenceException
from selenium.webdriver.common.by import By
from selenium.webdriver.support.wait import WebDriverWait

T = TypeVar("T")
PATIENCE_SECONDS = 90
FLAGS = [
    "--headless",
    "--disable-gpu",
    "--disable-quic",
    "--no-first-run",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
    "--window-size=1360,1060",
]


def _installed(program: str) -> str:
    found = shutil.which(program)
    assert found, f"the console's tests need {program} on the PATH (apt install chromium chromium-driver)"
    return found


class Browser:
    def __init__(self, profile: Path) -> None:
        options = webdriver.ChromeOptions()
        options.binary_location = _installed("chromium")
        # Chromium's sandbox refuses to run as root.
        for flag in [*FLAGS, f"--user-data-dir={profile}", *(["--no-sandbox"] if os.geteuid() == 0 else [])]:
            options.add_argument(flag)
        options.set_capability("goog:loggingPrefs", {"browser": "SEVERE"})
        self.driver = webdriver.Chrome(options, webdriver.ChromeService(_installed("chromedriver")))

    def sign_in(self, url: str, who: str, **fields: str) -> None:
        self.driver.get(url)
        self.script("sessionStorage.clear()")
        self.driver.refresh()
        self.press(who)
        for name, text in fields.items():
            self.type(f"[name={name}]", text)
        self.press("Sign in")

    def script(self, source: str, *arguments: object) -> Any:
        return self.driver.execute_script(source, *arguments)

    def until(self, condition: Callable[[], T | None]) -> T:
        """Lists redraw themselves, so an element may go between finding and using it."""
        wait = WebDriverWait(self.driver, PATIENCE_SECONDS, 0.05, [StaleElementReferenceException])
        try:
            found = wait.until(lambda _: condition())
        except Exception as failure:
            failure.add_note(f"The page showed:\n{self.texts('body')[0]}\n{self.faults()}")
            raise
        assert found is not None
        return found

    def press(self, label: str, within: str = "body") -> None:
        def click() -> bool:
            target = self.script(
                "return [...document.querySelectorAll(arguments[1])].find(e => e.textContent === arguments[0])",
                label,
                f"{within} :is(a, button:enabled)",
            )
            if target:
                target.click()
            return bool(target)

        self.until(click)

    def type(self, selector: str, text: str) -> None:
        control = self.until(lambda: self.driver.find_element(By.CSS_SELECTOR, selector))
        control.clear()
        control.send_keys(text)

    def texts(self, selector: str) -> list[str]:
        return list(
            self.script("return [...document.querySelectorAll(arguments[0])].map(e => e.textContent)", selector)
        )

    def rows(self, within: str = "main") -> list[list[str]]:
        source = "return [...document.querySelectorAll(arguments[0])].map(r => [...r.cells].map(c => c.textContent))"
        return list(self.script(source, f"{within} tbody tr"))

    def sees(self, text: str, within: str = "body") -> None:
        self.until(lambda: any(text in each for each in self.texts(within)))

    def sees_row(self, *cells: str) -> list[str]:
        """The first row that starts with these cells."""
        return self.until(lambda: next((row for row in self.rows() if row[: len(cells)] == list(cells)), None))

    def faults(self) -> list[str]:
        """Script errors and breaches of the security policy since the last call. A refused request is neither."""
        entries = self.driver.get_log("browser")  # type: ignore[no-untyped-call]
        return [entry["message"] for entry in entries if entry["source"] != "network"]
