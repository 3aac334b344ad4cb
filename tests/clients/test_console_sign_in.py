"""The console's sign-in through a real OpenID Connect provider, in headless Chromium."""

from collections.abc import Iterator
from contextlib import closing
from pathlib import Path

import pytest
from selenium.webdriver.common.keys import Keys

from harness.browser import Page, open_browser
from harness.cluster import Cluster, Node, eventually
from harness.identity import IdentityProvider
from harness.logins import basic
from harness.meters import StrictMeters, at, ndjson, reading

OPERATOR = "op17@example.org"
TOKEN_SECONDS = 6


@pytest.fixture
def page(tmp_path: Path) -> Iterator[Page]:
    with open_browser(tmp_path / "profile") as browser:
        yield Page(browser)


@pytest.fixture
def meters(cluster: Cluster) -> StrictMeters:
    meters = StrictMeters(cluster[0])
    meters.save(reading(1, 1, 5), feed="north", progress=at(10))
    return meters


@pytest.fixture
def provider(meters: StrictMeters, tmp_path: Path) -> Iterator[IdentityProvider]:
    consoles = [f"{meters.node.url}/"]
    with closing(IdentityProvider(tmp_path / "provider.log", consoles, TOKEN_SECONDS)) as started:
        meters.node.sql("CREATE USER boss PASSWORD 'b0ss'")
        meters.node.sql(f"""{started.settings}; CREATE USER "{OPERATOR}" IN ROLE oidc_login;
                            GRANT read TO oidc_login""", user="boss", password="b0ss")
        yield started


def sign_in(page: Page, user: str) -> None:
    page.shows("body", "Use a local password")
    page.press("#use-provider")
    eventually(lambda: page.browser.find_elements("name", "login"))[0].send_keys(user + Keys.ENTER)


def refusals(node: Node, action: str) -> int:
    return len(node.sql(f"SELECT 1 FROM millrace.audit_log WHERE action = '{action}' AND outcome = 'refused'",
                        user="boss", password="b0ss"))


def test_an_operator_signs_in_and_stays_beyond_a_token(meters: StrictMeters, provider: IdentityProvider,
                                                       page: Page) -> None:
    node = meters.node
    assert [node.http(path).status for path in ("/", "/v1/views", "/metrics")] == [200, 401, 401]
    page.browser.get(f"{node.url}/#sql=SELECT+current_user")
    sign_in(page, OPERATOR)
    page.shows("#user", OPERATOR)
    page.draws(5)
    assert "code=" not in page.browser.current_url and "eyJ" not in page.browser.current_url
    page.press("#run")
    page.shows("#answer", OPERATOR)

    eventually(lambda: refusals(node, "SUBSCRIBE"))   # The first token has expired.
    path = meters.path(feed="north", progress=at(20))
    assert node.http(path, ndjson([reading(1, 11, 7)]), basic("boss", "b0ss")).status == 200
    page.draws(5, 7)
    page.press("#metrics")
    page.shows("body", "process_cpu_seconds_total")
    page.browser.get(node.url)
    page.shows("#user", OPERATOR)

    page.press("#sign-out")
    sign_in(page, "stranger")
    page.shows("#sign-in-note", '"stranger" is no member of oidc_login')


def test_a_token_that_cannot_be_renewed_leads_back_to_the_sign_in(
        meters: StrictMeters, provider: IdentityProvider, page: Page) -> None:
    provider.publish("first", renews=False)
    page.browser.get(f"{meters.node.url}/?code=planted&state=guessed")
    page.shows("#sign-in-note", "did not begin here")
    sign_in(page, OPERATOR)
    page.shows("#user", OPERATOR)
    page.shows("#sign-in-note", "has expired")
    assert meters.view not in page.text("body")
    page.press("#use-provider")   # The provider remembers its user.
    page.shows("#view", meters.view)


def test_an_administrator_gets_in_while_the_provider_is_down(meters: StrictMeters, provider: IdentityProvider,
                                                             page: Page) -> None:
    provider.close()
    page.browser.execute_cdp_cmd("Network.enable", {})   # In place of the browser's own prompt.
    page.browser.execute_cdp_cmd("Network.setExtraHTTPHeaders", {"headers": basic("boss", "b0ss")})
    page.browser.get(meters.node.url)
    page.shows("body", "Use a local password")
    page.press("#use-password")
    page.shows("#view", meters.view)
    page.run_sql("SELECT current_user")
    page.shows("#answer", "boss")
