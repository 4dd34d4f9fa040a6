"""An experiment: variants of the write path take turns, a second each, in one steady run."""
import collections, glob, json, mmap, os, random, re, statistics, struct, subprocess, sys, tempfile, threading, time

NAMES = "http tick spare store phase applier gather ride".split()
VARIANTS = sys.argv[1].split()
RATE, SECONDS = int(sys.argv[2]), int(sys.argv[3])
GROUPS = ["http|store-relay", "store-writer", "raft|log-writer", "applier", "follower"]
scratch = tempfile.mkdtemp()
with open(scratch + "/knobs", "w+b") as file:
    file.truncate(256)
    knobs = mmap.mmap(file.fileno(), 256)
command = f"./tallyhouse bench commit --steady --skew 0 --rate {RATE} --seconds {SECONDS} --json {scratch}/r.json --scratch {scratch}"
bench = subprocess.Popen(command.split() + sys.argv[4:], env=dict(os.environ, KNOBS=scratch + "/knobs"), stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
order = [name for _ in range(SECONDS) for name in random.sample(VARIANTS, len(VARIANTS))]
spent, account, timing = [], collections.Counter(), threading.Event()


def choose(variant):
    values = dict(pair.split("=") for pair in variant.split(",") if "=" in pair)
    knobs[: 4 * len(NAMES)] = struct.pack(f">{len(NAMES)}i", *(int(values.get(name, 0)) for name in NAMES))


def read(path):
    try:
        with open(path) as text:
            return text.read()
    except OSError:
        return "0"


def warm():
    while not timing.is_set():
        choose(random.choice(VARIANTS))
        timing.wait(0.3)


def measure():
    start = time.time()
    choose(order[0])
    nodes = [node for path in glob.glob(f"/proc/{bench.pid}/task/*/children") for node in read(path).split()]
    tasks = {task: re.sub(r"[-#:\d ]*$", "", read(task + "/comm").strip()) for node in nodes for task in glob.glob(f"/proc/{node}/task/*")}
    before = {task: int(read(task + "/schedstat").split()[0]) for task in tasks}
    for second in range(SECONDS):
        time.sleep(max(0, start + second + 1 - time.time()))
        choose(order[second + 1])
        used = collections.Counter()
        for task, name in tasks.items():
            now = max(before[task], int(read(task + "/schedstat").split()[0]))
            used[name] += (now - before[task]) / 1e3 / RATE
            before[task] = now
        account.update(used)
        spent.append([sum(value for name, value in used.items() if re.match(group, name)) for group in GROUPS])


for line in bench.stdout:
    if line.startswith("Warming up"):
        threading.Thread(target=warm, daemon=True).start()
    if line.startswith("Timing"):
        timing.set()
        threading.Thread(target=measure).start()
    if re.match("(CPU|cores|check)  |.*(Exception|ERROR)", line):
        print(re.sub(" +", " ", line.strip())[:75])
report = json.loads(read(scratch + "/r.json"))


def series(tree):
    for value in tree.values():
        if isinstance(value, list) and len(value) >= SECONDS:
            yield [{**row, **row.get("latency", {})} for row in value]
    for key, value in tree.items():
        if isinstance(value, dict) and key != "upload":
            yield from series(value)


print(" ".join(f"{name[:11]} {value / SECONDS:.0f}" for name, value in account.most_common(22)))
for variant in VARIANTS:
    seconds = [second for second in range(1, SECONDS) if order[second] == variant]
    cpu = [statistics.median(spent[second][group] for second in seconds) for group in range(len(GROUPS))]
    waits = [statistics.median(rows[second][key] for second in seconds) for rows in series(report) for key in ("p50-ms", "p99-ms")]
    print(VARIANTS.index(variant), f"{sum(cpu):.0f} =", *(f"{value:.0f}" for value in cpu), "|", *(f"{wait:.1f}" for wait in waits))
