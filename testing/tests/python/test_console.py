import os
import signal
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import quote
from uuid import UUID, uuid4

import pytest
import requests
from selenium.common.exceptions import JavascriptException
from selenium.webdriver import ActionChains
from selenium.webdriver.common.by import By

from browser import Browser
from cluster import Cluster
from tenants import NAMESPACE, SCHEMA, Tenant

HOSTILE = "<img src=x onerror=alert(1)>\"'&amp;/?#%2F+ é"
DOUBLE_PRESS_SECONDS = 0.5
CLOCK_SLACK_SECONDS = 300
ENDLESS = "SELECT sum(hash(range)) FROM range(1000000000000)"


@pytest.fixture(scope="module")
def chromium(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Browser]:
    started = Browser(tmp_path_factory.mktemp("chromium"))
    yield started
    started.driver.quit()


@pytest.fixture
def browser(chromium: Browser) -> Iterator[Browser]:
    chromium.faults()
    yield chromium
    assert chromium.texts("main img[src=x]") == []
    assert chromium.faults() == []


@pytest.fixture
def console(browser: Browser, tenant: Tenant) -> Browser:
    browser.sign_in(tenant.url, "Tenant", client_id=tenant.client_id, client_secret=tenant.client_secret)
    browser.sees(tenant.name, ".who")
    return browser


def run(console: Browser, sql: str) -> None:
    console.type("textarea", sql)
    console.press("Run")


def submitted(tenant: Tenant) -> list[str]:
    return [query["sql"] for query in tenant.call("GET", "queries")["queries"]]


def lose_replies(console: Browser, route: str) -> None:
    """Until the page is reloaded or `window.losing` is cleared, changes arrive and their replies do not."""
    console.script(
        """const [route] = arguments, real = window.fetch;
           window.losing = true;
           window.fetch = async (url, request) => {
             const reply = await real(url, request);
             if (window.losing && request.method !== "GET" && url.includes(route)) throw new TypeError("lost");
             return reply;
           };""",
        route,
    )


def as_operator(browser: Browser, cluster: Cluster) -> None:
    browser.sign_in(cluster.nodes[0].url, "Operator", token=cluster.admin_token)


def test_every_node_serves_it_under_a_policy_that_forbids_markup_from_strings(
    browser: Browser, cluster: Cluster
) -> None:
    for node in cluster.nodes:
        browser.sign_in(node.url, "Operator", token="wrong")
        browser.sees("token", "[role=alert]")
        assert browser.script("return sessionStorage.length") == 0
    with pytest.raises(JavascriptException, match="TrustedHTML"):
        browser.script("document.body.innerHTML = '<b>'")
    assert browser.faults()


def test_hostile_names_and_values_stay_text_on_every_tab(console: Browser, tenant: Tenant) -> None:
    name = quote(HOSTILE, safe="")
    table = f"namespaces/{name}/tables/{name}"
    schema = {**SCHEMA, "fields": [{"id": 1, "name": HOSTILE, "type": "string", "required": False, "doc": HOSTILE}]}
    tenant.call("POST", "namespaces", json={"namespace": [HOSTILE]})
    tenant.call("POST", f"namespaces/{name}/tables", json={"name": HOSTILE, "schema": schema})
    tenant.call("POST", f"{table}/events", json={HOSTILE: HOSTILE})
    pin = tenant.call("POST", f"{table}/pins", json={})["pin-id"]
    tenant.call("PUT", f"{table}/tags/{name}", json={})

    console.driver.refresh()
    console.press(HOSTILE, ".names")
    console.sees_row(HOSTILE, "1")
    console.press(HOSTILE, "table")
    console.sees_row(HOSTILE, "string", "allowed", "", HOSTILE)
    console.press("Snapshots")
    assert console.sees_row("1")[2:4] == ["append", "1"]
    console.press("1", "table")
    console.sees(".parquet", "td")
    console.press("Statistics")
    console.sees("<img src=x", "td code")
    console.press("Pins")
    console.sees_row(pin, "pin", "1")
    console.sees_row(HOSTILE, "1")
    console.press("Query")
    console.press("Run")
    console.until(lambda: console.rows(".outcome") == [[HOSTILE]])
    assert console.texts(".outcome th") == [HOSTILE + "string"]


def test_tables_are_paged_and_searched_at_the_server(console: Browser, tenant: Tenant) -> None:
    names = [f"t{number:03}" for number in range(120)]
    with ThreadPoolExecutor(8) as pool:
        route = f"namespaces/{NAMESPACE}/tables"
        list(pool.map(lambda name: tenant.call("POST", route, json={"name": name, "schema": SCHEMA}), names))

    def shows(expected: list[str]) -> None:
        console.until(lambda: [row[0] for row in console.rows()] == expected)

    console.press(NAMESPACE)
    shows(names[:50])
    console.type("[type=search]", "t11")
    shows(names[110:])
    requested = console.script("return performance.getEntriesByType('resource').map(entry => entry.name)")
    assert all("pageSize=50" in url and "pageToken" not in url for url in requested if "/tables?" in url)
    console.type("[type=search]", "t0")
    shows(names[:50])
    console.press("Next")
    shows(names[50:100])
    console.press("Previous")
    shows(names[:50])


def test_snapshots_are_paged_from_the_newest(console: Browser, tenant: Tenant) -> None:
    table = tenant.create_table()
    for _ in range(53):
        table.commit("append", {})

    console.press(NAMESPACE)
    console.press(table.name)
    console.press("Snapshots")
    console.until(lambda: [row[0] for row in console.rows()] == [str(each) for each in range(53, 3, -1)])
    console.press("Next")
    console.until(lambda: [row[0] for row in console.rows()] == ["3", "2", "1"])


def test_sql_gives_exact_values_and_errors_and_can_be_cancelled(console: Browser, tenant: Tenant) -> None:
    console.press("SQL")
    run(
        console,
        "SELECT 9007199254740993 + range AS big, NULL::INT AS absent, [9007199254740993] FROM range(60) ORDER BY 1",
    )
    console.sees_row("9007199254740993", "null", "[9007199254740993]")
    console.press("Next", ".outcome")
    console.sees_row("9007199254741043")

    run(console, 'SELECT "<img src=x>"')
    console.sees("<img src=x>", ".outcome [role=alert]")

    run(console, ENDLESS)
    console.sees("running", "[role=status]")
    console.driver.refresh()
    console.press("Cancel")
    console.sees("cancelled", "[role=status]")
    assert tenant.call("GET", "queries?open=true")["queries"] == []


def test_a_double_click_or_a_held_key_runs_a_statement_once(console: Browser, tenant: Tenant) -> None:
    def ends_with(changed: str) -> None:
        console.sees(changed, "[role=status]")
        console.until(lambda: console.texts(".editor button:enabled"))

    def mouse(count: int) -> None:
        box = console.script("return document.querySelector('.editor button').getBoundingClientRect().toJSON()")
        for kind in "mousePressed", "mouseReleased":
            event = {"type": kind, "x": box["x"] + 5, "y": box["y"] + 5, "button": "left", "clickCount": count}
            console.driver.execute_cdp_cmd("Input.dispatchMouseEvent", event)

    def control_enter(repeats: bool) -> None:
        event = {"type": "rawKeyDown", "key": "Enter", "modifiers": 2, "autoRepeat": repeats}
        console.driver.execute_cdp_cmd("Input.dispatchKeyEvent", event)

    insert = f"INSERT INTO {NAMESPACE}.{tenant.create_table().name} (id) FROM range"
    console.press("SQL")
    # The second half of each gesture comes after the statement has ended, as it does on a fast cluster.
    console.type("textarea", f"{insert}(2)")
    mouse(1)
    ends_with("2 rows changed")
    mouse(2)
    console.type("textarea", f"{insert}(3)")
    control_enter(repeats=False)
    ends_with("3 rows changed")
    control_enter(repeats=True)
    run(console, ENDLESS)
    console.sees("running", "[role=status]")
    console.press("Run")
    console.press("Cancel")
    console.sees("cancelled", "[role=status]")
    console.type("textarea", f"{insert}(2)")
    ActionChains(console.driver).double_click(console.driver.find_element(By.CSS_SELECTOR, ".editor button")).perform()
    ends_with("2 rows changed")

    assert submitted(tenant) == [f"{insert}(2)", ENDLESS, f"{insert}(3)", f"{insert}(2)"]


@pytest.mark.parametrize("again", ["Try again", "Run", "reload"])
def test_a_statement_whose_reply_was_lost_is_not_run_twice(console: Browser, tenant: Tenant, again: str) -> None:
    insert = f"INSERT INTO {NAMESPACE}.{tenant.create_table().name} (id) VALUES (1)"
    console.press("SQL")
    lose_replies(console, "/queries")
    run(console, insert)
    console.sees("may or may not", ".outcome [role=alert]")
    console.script("window.losing = false")
    if again == "reload":
        console.driver.refresh()
    console.press("Run" if again == "reload" else again)

    console.sees("1 row changed", "[role=status]")
    assert submitted(tenant) == [insert]


@pytest.mark.parametrize("hours_off", [0, -5, 5])
def test_keys_are_dated_by_the_clusters_clock(console: Browser, tenant: Tenant, hours_off: int) -> None:
    before = time.time()
    console.script(
        """const [offMs] = arguments, now = Date.now, real = window.fetch;
           Date.now = () => now() + offMs;
           window.fetch = (url, request) => {
             window.lastKey = request.headers?.["Idempotency-Key"] ?? window.lastKey;
             return real(url, request);
           };
           sessionStorage.tallyhouse = JSON.stringify({...JSON.parse(sessionStorage.tallyhouse), renewAtMs: 0});
           return import("/console/api.js").then((api) => api.renewTokenIfDue());""",
        hours_off * 3_600_000,
    )
    console.press("SQL")
    run(console, "SELECT 1")
    console.sees("1 row", "[role=status]")

    key = UUID(console.script("return window.lastKey"))
    assert key.version == 7
    assert before - CLOCK_SLACK_SECONDS < (key.int >> 80) / 1000 < time.time() + CLOCK_SLACK_SECONDS
    assert submitted(tenant) == ["SELECT 1"]


def test_a_resend_that_is_too_old_says_so_and_frees_its_statement(console: Browser, tenant: Tenant) -> None:
    console.script(
        "sessionStorage.setItem(...arguments)",
        f'POST /v1/{tenant.name}/queries {{"sql":"SELECT 1"}}',
        "01000000-0000-7000-8000-000000000000",
    )
    console.press("SQL")
    run(console, "SELECT 1")
    console.sees("may or may not have been made: key", ".outcome [role=alert]")
    assert submitted(tenant) == []

    console.press("Try again")

    console.sees("1 row", "[role=status]")


def test_try_again_goes_when_its_statement_leaves_the_screen(console: Browser) -> None:
    console.press("SQL")
    run(console, " ")
    console.sees("Try again", ".outcome")
    console.type("textarea", "SELECT 2")
    assert console.texts(".outcome button") == []


def test_rotating_ones_own_credential_shows_the_secret_and_keeps_the_session(console: Browser, tenant: Tenant) -> None:
    console.press("Credentials")
    console.press("Rotate")
    console.type("[name=minutes]", "0")
    console.press("Rotate it")
    console.sees("The secret of default", "dialog")
    console.until(lambda: len(console.texts("dialog")) == 1 and not console.texts(".slot[aria-busy=true]"))
    client_id, secret = console.script("return [...document.querySelectorAll('[readonly]')].map(e => e.value)")
    console.press("Done")
    console.press("Usage")
    console.sees_row("commits")

    form = {"grant_type": "client_credentials", "client_id": client_id, "client_secret": secret}
    assert requests.post(f"{tenant.url}/v1/oauth/tokens", data=form, timeout=60).ok


def test_usage_shows_a_refusal_with_its_id_and_its_cause_as_text(console: Browser, tenant: Tenant) -> None:
    absent = f"{tenant.url}/v1/{tenant.name}/namespaces/<img src=x>"
    refusal = requests.get(absent, headers={"Authorization": f"Bearer {tenant.token}"}, timeout=60)

    console.press("Usage")

    console.sees(refusal.headers["X-Request-Id"], "td")
    console.sees("<img src=x>", "td")
    assert console.texts("td img") == []


def test_usage_plots_what_the_tenant_is_billed_for(console: Browser) -> None:
    console.press("Usage")

    console.sees("This month", "h2")
    console.sees("Events, by the hour", "figcaption")


def test_a_secret_stays_on_screen_even_if_the_session_ends(console: Browser) -> None:
    console.press("Credentials")
    console.press("Rotate")
    lose_replies(console, "/oauth/tokens")
    console.type("[name=minutes]", "0")
    console.press("Rotate it")
    console.sees("Try again", "main")
    console.sees("The secret of default", "dialog")
    console.press("Done")
    console.sees("Client secret", ".sign-in")


def test_stop_says_when_the_write_had_already_landed(browser: Browser, tenant: Tenant) -> None:
    insert = f"INSERT INTO {NAMESPACE}.{tenant.create_table().name} (id) VALUES (1)"
    query = tenant.call("POST", "queries", json={"sql": insert})["query-id"]
    browser.until(lambda: tenant.call("GET", f"queries/{query}?wait-ms=5000")["state"] == "finished")
    as_operator(browser, tenant.cluster)
    browser.sees("Operator", ".who")
    # The tenant's own listing keeps a query that has ended, as a page that was drawn earlier does.
    browser.script(
        """const [listing] = arguments, real = window.fetch;
           window.fetch = (url, request) => real(url.replace("/admin/v1/queries", listing), request);""",
        f"/admin/v1/tenants/{tenant.name}/queries",
    )
    browser.press("Queries")
    browser.press("Stop")
    browser.press("Cancel the query")
    browser.sees("its write has landed", "dialog [role=alert]")


def test_a_credential_made_here_signs_in_until_it_is_revoked(console: Browser, tenant: Tenant) -> None:
    def sign_in_status() -> int:
        form = {"grant_type": "client_credentials", "client_id": client_id, "client_secret": secret}
        return int(requests.post(f"{tenant.url}/v1/oauth/tokens", data=form, timeout=60).status_code)

    console.press("Credentials")
    console.press("New credential")
    console.type("[name=credential]", "dashboards")
    console.press("Create")
    console.sees("The secret of dashboards", "dialog")
    client_id, secret = console.script("return [...document.querySelectorAll('[readonly]')].map(e => e.value)")
    console.press("Done")
    console.sees_row("dashboards", "read", client_id)
    assert sign_in_status() == 200
    assert tenant.client_secret not in console.script("return JSON.stringify([sessionStorage, localStorage])")

    console.press("Revoke")
    console.press("Revoke it")
    console.until(lambda: [row[0] for row in console.rows()] == ["default"])
    assert sign_in_status() == 401


def test_a_session_is_renewed_admits_to_being_out_of_date_and_ends_with_its_token(console: Browser) -> None:
    def change_session(fields: dict[str, object]) -> None:
        source = (
            "sessionStorage.tallyhouse = JSON.stringify({...JSON.parse(sessionStorage.tallyhouse), ...arguments[0]})"
        )
        console.script(source, fields)

    change_session({"renewAtMs": 0})
    console.script("return import('/console/api.js').then((api) => api.renewTokenIfDue())")
    assert console.script("return JSON.parse(sessionStorage.tallyhouse).renewAtMs > Date.now()")
    console.press("Usage")
    console.sees_row("commits")

    console.driver.set_network_conditions(offline=True, latency=0, throughput=-1)
    try:
        console.sees("Not up to date", ".notice")
        change_session({"token": "ended"})
    finally:
        console.driver.delete_network_conditions()
    console.sees("Client secret", ".sign-in")


def test_the_operator_sets_a_limit_and_sees_the_tenant_throttled(browser: Browser, tenant: Tenant) -> None:
    def keep_reading() -> None:
        headers = {"Authorization": f"Bearer {tenant.token}"}
        requests.get(f"{tenant.url}/v1/{tenant.name}/namespaces", headers=headers, timeout=60)

    def is_in_both_rankings() -> bool:
        keep_reading()
        return browser.texts(".live td:first-child").count(tenant.name) == 2

    query = tenant.call("POST", "queries", json={"sql": ENDLESS})["query-id"]
    as_operator(browser, tenant.cluster)
    browser.press("Queries")
    browser.sees_row(tenant.name)
    browser.press("Stop")
    browser.press("Cancel the query")
    assert tenant.call("GET", f"queries/{query}?wait-ms=30000")["state"] == "cancelled"

    browser.press("Tenants")
    browser.type("[type=search]", tenant.name)
    # The search redraws the list, and a click on a link that is being replaced is lost.
    browser.until(lambda: browser.rows(".slot") == [[tenant.name, "active"]])
    browser.press(tenant.name)
    browser.press("Edit limits")
    browser.type("[name=reads]", "2")
    browser.press("Save")
    browser.until(lambda: browser.sees_row("reads")[3] == "2/s")
    browser.press("All tenants")
    browser.until(is_in_both_rankings)


def test_the_cluster_page_plots_commits_and_shows_a_silent_node(
    browser: Browser, tenant: Tenant, tmp_path: Path
) -> None:
    def plots_commits() -> bool:
        table.commit("append", {})
        rate, p99 = browser.texts("figcaption strong")
        return rate[0] in "123456789" and p99.endswith("s")

    table = tenant.create_table()
    as_operator(browser, tenant.cluster)
    browser.sees("3 of 3", "dd")
    assert {"Expiry", "Collection", "Compaction"} <= {row[0] for row in browser.rows()}
    browser.sees("none", "dd")
    tenant.cluster.back_up(tmp_path)
    browser.sees("s ago", "dd")
    browser.until(plots_commits)

    paused = tenant.cluster.nodes[2].pid
    os.kill(paused, signal.SIGSTOP)
    try:
        browser.sees("silent for", ".badge")
    finally:
        os.kill(paused, signal.SIGCONT)
    browser.sees("3 of 3", "dd")
    browser.until(lambda: browser.texts(".shards > :not(.good)") == [])


def test_the_operator_signs_in_and_sees_why_the_cluster_is_stopped(browser: Browser, cluster: Cluster) -> None:
    paused = [node.pid for node in cluster.nodes[1:]]
    for pid in paused:
        os.kill(pid, signal.SIGSTOP)
    try:
        as_operator(browser, cluster)
        browser.sees("is stopped", ".problem")
    finally:
        for pid in paused:
            os.kill(pid, signal.SIGCONT)
    browser.until(lambda: browser.texts(".problem") == [])
    browser.sees("3 of 3", "dd")
    browser.until(lambda: browser.texts(".shards > :not(.good)") == [])


def test_p99_covers_all_nodes_and_ignores_one_that_restarted(browser: Browser, cluster: Cluster) -> None:
    def node(name: str, uptime_ms: int, within_10_ms: int, within_25_ms: int) -> dict[str, object]:
        counts = {"commits": within_25_ms, "commits.within.ms.10": within_10_ms, "commits.within.ms.25": within_25_ms}
        return {"id": name, "figures": {"uptime.ms": uptime_ms, **counts}}

    before = [node("a", 1000, 50, 50), node("b", 7000, 0, 0), node("c", 9000, 5, 900)]
    after = [node("a", 3000, 550, 550), node("b", 8000, 470, 500), node("c", 100, 1, 1)]
    browser.driver.get(cluster.nodes[0].url)
    points = browser.script(
        """return import("/console/commit-history.js").then(({ CommitHistory }) => {
             const history = new CommitHistory();
             [...arguments].forEach((nodes, atMs) => history.add(nodes, atMs));
             return history.points;
           })""",
        before,
        after,
    )
    assert points == [{"atMs": 1, "rate": 750, "p99Ms": 20}]


def editor_text(console: Browser) -> str:
    return str(console.script("return document.querySelector('textarea').value"))


def test_a_resent_statement_is_shown_as_the_earlier_run(console: Browser, tenant: Tenant) -> None:
    table = f"{NAMESPACE}.{tenant.create_table().name}"
    console.press("SQL")
    lose_replies(console, "/queries")
    run(console, f"INSERT INTO {table} (id) VALUES (1)")
    console.sees("may or may not", ".outcome [role=alert]")
    console.driver.refresh()
    console.press("Run")
    console.sees("1 row changed", "[role=status]")
    console.sees("did not start another", ".outcome")

    time.sleep(DOUBLE_PRESS_SECONDS)
    console.press("Run")
    console.until(lambda: len(submitted(tenant)) == 2 and "did not start" not in console.texts(".outcome")[0])


def test_query_never_names_another_namespaces_table(console: Browser, tenant: Tenant) -> None:
    for levels in ["a.b"], ["a"], ["a", "b"], ["a", "b.c"]:
        tenant.call("POST", "namespaces", json={"namespace": levels})
    for namespace in "a.b", "a%1Fb", "a%1Fb.c":
        tenant.call("POST", f"namespaces/{namespace}/tables", json={"name": "t", "schema": SCHEMA})

    console.driver.get(f"{tenant.url}/#sql?namespace=a%1Fb.c&table=t")
    console.sees("SQL cannot name", ".editor")
    assert editor_text(console) == ""
    console.driver.get(f"{tenant.url}/#sql?namespace=a.b&table=t")
    console.until(lambda: '"a.b"."t"' in editor_text(console))
    console.press("Run")
    console.sees("a.b", "[role=alert]")
    console.driver.get(f"{tenant.url}/#sql?namespace=a%1Fb&table=t")
    console.until(lambda: '"a"."b"."t"' in editor_text(console))
    console.press("Run")
    console.sees("0 rows", "[role=status]")


@pytest.mark.parametrize("levels", [["v1.2"], ["a", "b", "c"]])
def test_query_names_a_dotted_or_deep_namespace(console: Browser, tenant: Tenant, levels: list[str]) -> None:
    for depth in range(len(levels)):
        tenant.call("POST", "namespaces", json={"namespace": levels[: depth + 1]})
    namespace = "%1F".join(levels)
    tenant.call("POST", f"namespaces/{namespace}/tables", json={"name": "t", "schema": SCHEMA})

    console.driver.get(f"{tenant.url}/#sql?namespace={namespace}&table=t")
    console.until(lambda: '"t"' in editor_text(console))
    console.press("Run")
    console.sees("0 rows", "[role=status]")


def test_a_page_from_the_back_forward_cache_shows_nothing_after_a_sign_out(console: Browser, tenant: Tenant) -> None:
    console.script("window.cached = true")
    console.driver.get(f"{tenant.url}/?elsewhere")
    console.press("Sign out")
    console.sees("Client secret", ".sign-in")

    console.driver.back()

    console.until(lambda: console.script("return window.cached"))
    console.sees("Client secret", ".sign-in")


def test_a_running_statement_is_not_started_again_after_a_visit_elsewhere(console: Browser, tenant: Tenant) -> None:
    console.press("SQL")
    run(console, ENDLESS)
    console.sees("running", "[role=status]")
    console.sees(ENDLESS, "td code")
    console.press("Tables")
    console.press("SQL")
    console.press("Run")
    console.press("Cancel")
    console.sees("cancelled", "[role=status]")

    assert submitted(tenant) == [ENDLESS]


def test_two_quick_presses_run_a_quick_statement_once(console: Browser, tenant: Tenant) -> None:
    console.press("SQL")
    console.script("const now = performance.now(); performance.now = () => now")
    run(console, "SELECT 1")
    console.sees("1 row", "[role=status]")
    console.press("Run")
    run(console, "SELECT 1 UNION SELECT 2")
    console.sees("2 rows", "[role=status]")

    assert submitted(tenant) == ["SELECT 1 UNION SELECT 2", "SELECT 1"]


def test_the_next_to_sign_in_sees_none_of_the_last_ones_names(console: Browser, tenant: Tenant) -> None:
    name = tenant.create_table().name
    console.press(NAMESPACE)
    console.press(name)
    console.press("Query")
    console.press("Sign out")
    console.sees("Client secret", ".sign-in")
    assert name not in console.driver.current_url
    console.press("Operator")
    console.type("[name=token]", tenant.cluster.admin_token)
    console.press("Sign in")
    console.sees("Operator", ".who")

    console.driver.back()
    console.until(lambda: name not in console.driver.current_url)


def test_the_next_to_sign_in_does_not_see_the_last_ones_search(console: Browser, tenant: Tenant) -> None:
    tenant.create_table()
    console.press(NAMESPACE)
    console.sees(NAMESPACE, "h1")
    console.type("[type=search]", "layoffs")
    console.sees("No table starts with “layoffs”")
    console.press("Usage")
    console.sees("Usage", "h1")
    console.press("Sign out")
    console.press("Operator")
    console.type("[name=token]", tenant.cluster.admin_token)
    console.press("Sign in")
    console.sees("Operator", ".who")

    console.script("addEventListener('hashchange', () => { window.wentBack = true; })")
    console.driver.back()
    console.until(lambda: console.script("return window.wentBack"))
    console.until(lambda: "layoffs" not in console.driver.current_url)


def test_unsaved_sql_outlasts_a_reload_and_open(console: Browser) -> None:
    console.press("SQL")
    run(console, "SELECT 1")
    console.sees("1 row", "[role=status]")
    console.type("textarea", "SELECT 'unsaved'")
    console.driver.refresh()
    console.sees_row("finished", "SELECT 1")
    assert editor_text(console) == "SELECT 'unsaved'"

    console.press("Open")
    console.press("Replace it")
    assert editor_text(console) == "SELECT 1"


def test_only_the_query_that_was_opened_last_fills_the_editor(console: Browser, tenant: Tenant) -> None:
    slow, _ = (tenant.call("POST", "queries", json={"sql": f"SELECT {each}"})["query-id"] for each in (1, 2))
    console.press("SQL")
    console.script(
        """const [slow] = arguments, real = window.fetch, gate = new Promise((open) => (window.letGo = open));
           window.fetch = async (url, request) => {
             const reply = await real(url, request);
             if (!url.includes(slow)) return reply;
             const text = await reply.text();
             await gate;
             setTimeout(() => (window.delivered = true), 100);
             return { status: reply.status, headers: reply.headers, text: async () => text };
           };""",
        slow,
    )
    console.press("Open", "tbody tr:last-child")
    console.press("Open", "tbody tr:first-child")
    console.until(lambda: editor_text(console) == "SELECT 2")
    console.script("window.letGo()")
    console.until(lambda: console.script("return window.delivered"))

    assert editor_text(console) == "SELECT 2"


def test_back_leaves_a_new_secret_on_screen(console: Browser) -> None:
    console.press("Credentials")
    console.press("New credential")
    console.type("[name=credential]", "kept")
    console.press("Create")
    console.sees("The secret of kept", "dialog")
    console.script("addEventListener('hashchange', () => (window.wentBack = true)); history.back()")
    console.until(lambda: console.script("return window.wentBack"))

    assert "The secret of kept" in "".join(console.texts("dialog"))
    console.press("Done")
    console.sees("Tables", "h1")


def test_negative_zero_keeps_its_sign(console: Browser) -> None:
    console.press("SQL")
    run(console, "SELECT '-0.0'::DOUBLE")
    console.sees("1 row", "[role=status]")
    assert console.until(lambda: console.rows(".outcome")) == [["-0.0"]]


def test_a_limit_beyond_a_doubles_digits_is_saved_and_shown_exactly(browser: Browser, tenant: Tenant) -> None:
    as_operator(browser, tenant.cluster)
    browser.sees("Operator", ".who")
    browser.driver.get(f"{tenant.url}/#tenants?tenant={tenant.name}")
    browser.press("Edit limits")
    browser.type("[name=reads]", "9999999999999999")
    browser.press("Save")
    browser.until(lambda: browser.sees_row("reads")[3] == "9,999,999,999,999,999/s")

    browser.press("Edit limits")
    browser.sees("Limits of", "dialog")
    assert browser.script("return document.querySelector('[name=reads]').value") == "9999999999999999"


def test_an_earlier_result_never_passes_for_that_of_the_editors_text(console: Browser, tenant: Tenant) -> None:
    insert = f"INSERT INTO {NAMESPACE}.{tenant.create_table().name} (id) VALUES"
    console.press("SQL")
    run(console, f"{insert} (1)")
    console.sees("1 row changed", "[role=status]")
    console.type("textarea", f"{insert} (2)")

    console.driver.refresh()
    console.sees_row("finished")
    assert console.texts(".outcome") == ["Results appear here."]

    console.press("Open")
    console.sees("1 row changed", "[role=status]")
    assert console.texts(".outcome code") == [f"{insert} (1)"]
    console.press("Replace it")
    assert console.texts(".outcome code") == []

    console.script("window.fetch = async () => new Response('', { status: 400 })")
    console.press("Run")
    console.sees("400", ".outcome [role=alert]")
    console.driver.refresh()
    console.sees_row("finished")
    assert console.texts(".outcome") == ["Results appear here."]


@pytest.mark.parametrize("is_same_user", [True, False])
def test_unsaved_sql_outlasts_an_expired_sign_in_for_its_author_alone(
    console: Browser, tenant: Tenant, is_same_user: bool
) -> None:
    other = tenant.call("POST", "credentials", json={"credential": "other", "role": "read"})
    console.press("SQL")
    console.sees("No queries yet")
    console.script(
        "sessionStorage.tallyhouse = JSON.stringify({...JSON.parse(sessionStorage.tallyhouse), token: 'ended'})"
    )
    run(console, "SELECT 'unsaved'")
    console.sees("Client secret", ".sign-in")

    console.type("[name=client_id]", tenant.client_id if is_same_user else other["client-id"])
    console.type("[name=client_secret]", tenant.client_secret if is_same_user else other["client-secret"])
    console.press("Sign in")
    console.sees("SQL" if is_same_user else "Tables", "h1")
    console.press("SQL")

    console.sees("No queries yet")
    assert editor_text(console) == ("SELECT 'unsaved'" if is_same_user else "")


def test_recent_queries_follows_one_that_is_not_open_above(console: Browser, tenant: Tenant) -> None:
    query = tenant.call("POST", "queries", json={"sql": ENDLESS})["query-id"]
    console.until(lambda: tenant.call("GET", f"queries/{query}")["state"] == "running")
    console.press("SQL")
    console.sees_row("running", ENDLESS)

    tenant.call("DELETE", f"queries/{query}")

    console.sees_row("cancelled", ENDLESS)


def test_revoking_the_last_admin_credential_is_warned_of(console: Browser, tenant: Tenant) -> None:
    tenant.call("POST", "credentials", json={"credential": "spare", "role": "admin"})
    console.press("Credentials")
    console.sees_row("spare", "admin")
    console.press("Revoke", "tbody tr:first-child")
    console.sees("You are signed in with it", "dialog .slot[aria-busy=false]")
    assert console.texts("dialog [role=alert]") == []
    console.press("Cancel")

    tenant.call("DELETE", "credentials/spare")
    console.press("Revoke", "tbody tr:first-child")

    console.sees("the last admin credential", "dialog [role=alert]")


def test_a_create_that_the_limit_refused_is_not_called_unknown(browser: Browser, tenant: Tenant) -> None:
    tenant.create_table()
    as_operator(browser, tenant.cluster)
    browser.sees("Operator", ".who")
    browser.driver.get(f"{tenant.cluster.nodes[0].url}/#tenants?tenant={tenant.name}")
    browser.press("Edit limits")
    browser.type("[name=tables]", "1")
    browser.press("Save")

    def is_refused_by(url: str) -> bool:
        reply = requests.post(
            f"{url}/v1/{tenant.name}/namespaces/{NAMESPACE}/tables",
            json={"name": uuid4().hex, "schema": SCHEMA},
            headers={"Authorization": f"Bearer {tenant.token}"},
            timeout=60,
        )
        return bool(reply.status_code == 403)

    browser.until(lambda: all(is_refused_by(node.url) for node in tenant.cluster.nodes))
    browser.sign_in(tenant.url, "Tenant", client_id=tenant.client_id, client_secret=tenant.client_secret)
    browser.press("SQL")
    run(browser, f"CREATE TABLE {NAMESPACE}.more (id INT)")

    refusal = browser.until(lambda: browser.texts(".outcome [role=alert]"))
    assert refusal == ["this tenant is at its limit 'tables' of 1"]


def test_back_shows_nothing_of_the_same_tenants_last_credential(console: Browser, tenant: Tenant) -> None:
    name, analyst = tenant.create_table().name, tenant.narrowed("read:marts")
    console.press(NAMESPACE)
    console.press(name)
    console.sees(name, "h1")
    console.press("Usage")
    console.sees("Usage", "h1")
    console.press("Sign out")
    console.type("[name=client_id]", analyst.client_id)
    console.type("[name=client_secret]", analyst.client_secret)
    console.press("Sign in")
    console.sees(tenant.name, ".who")

    console.script("addEventListener('hashchange', () => { window.wentBack = true; })")
    console.driver.back()
    console.until(lambda: console.script("return window.wentBack"))
    console.until(lambda: name not in console.driver.current_url + console.texts("main")[0])


def test_the_form_sets_grants_and_the_page_says_who_is_signed_in(console: Browser) -> None:
    console.sees("as default", ".who")
    console.press("Credentials")
    console.press("New credential")
    console.type("[name=credential]", "analyst")
    console.type("[name=grants]", "read:marts\nread:web.views")
    console.press("Create")
    console.sees("The secret of analyst", "dialog")
    console.press("Done")

    assert "read:marts, read:web.views" in console.sees_row("analyst")


def test_a_credential_is_shown_with_its_grants(console: Browser, tenant: Tenant) -> None:
    tenant.narrowed("read:marts", "append:web.views", name="narrow")
    console.press("Credentials")

    assert "read:marts, append:web.views" in console.sees_row("narrow")
    assert "The whole tenant" in console.sees_row("default")


def test_a_page_does_not_ask_again_for_what_is_forbidden(browser: Browser, tenant: Tenant) -> None:
    analyst = tenant.narrowed("read:marts")
    browser.sign_in(tenant.url, "Tenant", client_id=analyst.client_id, client_secret=analyst.client_secret)
    browser.press("Usage")
    browser.sees("covers the whole tenant")
    time.sleep(3)

    requested = browser.script("return performance.getEntriesByType('resource').map(each => each.name)")
    assert sum("/usage?" in url for url in requested) == 1


def test_the_operators_list_of_queries_says_how_old_it_is(browser: Browser, cluster: Cluster) -> None:
    as_operator(browser, cluster)
    browser.press("Queries")
    browser.sees("As of ", "main")


def test_and_follows_each_query_to_its_end(browser: Browser, tenant: Tenant) -> None:
    query = tenant.call("POST", "queries", json={"sql": ENDLESS})["query-id"]
    as_operator(browser, tenant.cluster)
    browser.press("Queries")
    assert "Stop" in browser.sees_row(tenant.name)

    tenant.call("DELETE", f"queries/{query}")

    browser.until(lambda: "cancelled" in browser.sees_row(tenant.name))
    assert "Stop" not in browser.sees_row(tenant.name)


def test_usage_counts_open_queries_and_says_which_refusals_it_counts(console: Browser, tenant: Tenant) -> None:
    query = tenant.call("POST", "queries", json={"sql": ENDLESS})["query-id"]
    console.press("Usage")
    row = console.sees_row("open-queries")
    tenant.call("DELETE", f"queries/{query}")

    assert row[2] == "1"
    console.sees("Refused by limits")


@pytest.mark.parametrize(
    ("sql", "reason"),
    [
        ("BEGIN", "commits by itself"),
        ("/* a\ntrial */ BEGIN", "commits by itself"),
        ("SELECT 'éééééé'\nWHERE 2 3\nLIMIT 1", "in the line: WHERE 2 3"),
    ],
)
def test_a_refused_statement_says_why_and_where(console: Browser, sql: str, reason: str) -> None:
    console.press("SQL")
    run(console, sql)
    console.sees(reason, ".outcome [role=alert]")


def test_only_an_admin_is_offered_credentials_and_an_ended_sign_in_says_so(browser: Browser, tenant: Tenant) -> None:
    reader = tenant.through(tenant.call("POST", "credentials", json={"credential": "reader", "role": "read"}))
    browser.sign_in(tenant.url, "Tenant", client_id=reader.client_id, client_secret=reader.client_secret)
    browser.press("Credentials")
    browser.sees("needs the role admin")
    assert "New credential" not in browser.texts("button")

    tenant.call("DELETE", "credentials/reader")
    browser.press("Tables")

    browser.sees("Your sign-in has ended")


def test_a_limit_that_is_too_large_is_refused_with_its_maximum(browser: Browser, tenant: Tenant) -> None:
    as_operator(browser, tenant.cluster)
    browser.sees("Operator", ".who")
    browser.driver.get(f"{tenant.url}/#tenants?tenant={tenant.name}")
    browser.press("Edit limits")
    browser.type("[name=reads]", str(2**63))
    browser.press("Save")
    browser.sees(f"at most {2**63 - 1}", "dialog [role=alert]")

    browser.type("[name=reads]", "0")
    browser.press("Save")

    browser.until(lambda: not browser.texts("dialog[open]"))


def press_in_vain(console: Browser, label: str) -> None:
    console.script("window.losing = true")
    console.press(label)
    console.sees("may or may not have been made", "dialog")
    console.script("window.losing = false")


def credential_names(tenant: Tenant) -> list[str]:
    return [each["credential"] for each in tenant.call("GET", "credentials")["credentials"]]


def create_credential(console: Browser, name: str) -> None:
    console.press("New credential")
    console.type("[name=credential]", name)


def test_a_lost_revocation_does_not_answer_for_a_later_one(console: Browser, tenant: Tenant) -> None:
    tenant.call("POST", "credentials", json={"credential": "bi", "role": "read"})
    console.press("Credentials")
    lose_replies(console, "/credentials")
    console.press("Revoke")
    press_in_vain(console, "Revoke it")
    console.press("Cancel")
    tenant.call("POST", "credentials", json={"credential": "bi", "role": "read"})

    console.press("Revoke")
    console.press("Revoke it")

    console.until(lambda: not console.texts("dialog"))
    assert credential_names(tenant) == ["default"]


def test_a_lost_creation_is_resent_only_by_its_own_dialog(console: Browser, tenant: Tenant) -> None:
    console.press("Credentials")
    lose_replies(console, "/credentials")
    create_credential(console, "bi")
    press_in_vain(console, "Create")
    console.press("Cancel")
    tenant.call("DELETE", "credentials/bi")

    create_credential(console, "bi")
    press_in_vain(console, "Create")
    console.press("Create")

    console.sees("The secret of bi", "dialog")
    assert credential_names(tenant) == ["bi", "default"]


@pytest.mark.parametrize("last", ["7000", ""])
def test_save_leaves_the_limits_as_the_dialog_shows_them_after_lost_replies(
    browser: Browser, tenant: Tenant, last: str
) -> None:
    as_operator(browser, tenant.cluster)
    browser.sees("Operator", ".who")
    browser.driver.get(f"{tenant.cluster.nodes[0].url}/#tenants?tenant={tenant.name}")
    lose_replies(browser, "/limits")
    browser.press("Edit limits")
    for lost in ("7000", "8000"):
        browser.type("[name=reads]", lost)
        press_in_vain(browser, "Save")

    browser.type("[name=reads]", last)
    browser.press("Save")

    browser.until(lambda: not browser.texts("dialog"))
    browser.press("Edit limits")
    browser.sees("Limits of", "dialog")
    assert browser.script("return document.querySelector('[name=reads]').value") == last


def test_a_credential_made_again_under_its_name_gets_no_draft(browser: Browser, tenant: Tenant) -> None:
    first = tenant.call("POST", "credentials", json={"credential": "bi", "role": "read"})
    browser.sign_in(tenant.url, "Tenant", client_id=first["client-id"], client_secret=first["client-secret"])
    browser.press("SQL")
    browser.sees("No queries yet")
    tenant.call("DELETE", "credentials/bi")
    second = tenant.call("POST", "credentials", json={"credential": "bi", "role": "read"})
    run(browser, "SELECT 'private'")
    browser.sees("Client secret", ".sign-in")

    browser.type("[name=client_id]", second["client-id"])
    browser.type("[name=client_secret]", second["client-secret"])
    browser.press("Sign in")
    browser.sees(tenant.name, ".who")
    browser.press("SQL")

    browser.sees("Recent queries")
    assert editor_text(browser) == ""


def test_a_query_whose_text_is_gone_leaves_the_editor_alone(browser: Browser, tenant: Tenant) -> None:
    query = tenant.call("POST", "queries?wait-ms=30000", json={"sql": "SELECT 1"})["query-id"]
    reader = tenant.call("POST", "credentials", json={"credential": "reader", "role": "read"})
    browser.sign_in(tenant.url, "Tenant", client_id=reader["client-id"], client_secret=reader["client-secret"])
    browser.press("SQL")
    run(browser, "SELECT 2")
    browser.sees("1 row", "[role=status]")

    browser.script("history.replaceState(history.state, '', arguments[0])", f"#sql?query={query}")
    browser.driver.refresh()

    browser.sees("(private or expired)", ".outcome")
    assert editor_text(browser) == "SELECT 2"
