"""Reads and changes the page that a WebDriver shows."""

from selenium.webdriver.common.by import By


def read_texts(browser, selector):
    """Waits until `selector` matches, and returns the text of each match."""
    browser.find_element(By.CSS_SELECTOR, selector)
    script = "return [...document.querySelectorAll(arguments[0])].map(node => node.textContent)"
    return browser.execute_script(script, selector)


def replace_responses(browser, route, replacement):
    """`replacement` is a JavaScript function from the text of a response to the text to use."""
    browser.execute_script(
        "const original = fetch;"
        "window.fetch = async (url) => {"
        "  const response = await original(url);"
        f" if (!url.startsWith('api/{route}?')) return response;"
        f" return new Response(await ({replacement})(await response.text())); }}"
    )
