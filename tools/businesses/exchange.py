"""Trading: serial text keys for each session, hot symbols as repeated keys, prices compared with the trigger's,
replies within the epoch, states at another node, and rare halts that watch frequent trades."""
import itertools

from world import HOUR, Family, names

GATEWAYS, ENGINES, CLEARERS, FEEDS = names("gate", 6), names("engine", 4), names("clear", 2), names("feed", 2)
GROUPS = {"gateways": GATEWAYS, "engines": ENGINES, "clearers": CLEARERS, "feeds": FEEDS}
DECLARATIONS = """\
event checked(ref: text, firm: int)
event order(ref: text, firm: int, symbol: text, side: text, price: int, size: int, engine: node)
event cancel(ref: text, firm: int, engine: node)
event accepted(ref: text)
event rejected(ref: text)
event removed(ref: text)
event filled(ref: text, price: int, size: int)
event trade(id: int, symbol: text, size: int, clearer: node, feed: node)
event booked(id: int, size: int)
event tick(symbol: text, price: int)
event halt(symbol: text)
event resume(symbol: text)
state halted(symbol) from halt to resume

"""
ORDER = ("firm == <1..200>", "size >= <100..900>", 'symbol «!=|==» "S<0..20>"')
TRADE = ('symbol == "S<0..300>"', "size > <100..900>")
FAMILIES = [
    Family("answered", 300, """on o: order({}) at gateways expect eventually[0,<2..10>]
        (accepted(ref == o.ref) at o.engine or rejected(ref == o.ref) at o.engine)""", ORDER),
    Family("checked", 200, "on o: order({}) at gateways expect once[0,<1..10>] checked(ref == o.ref) at here", ORDER),
    Family("within_limit", 100, f"""on o: order(side == "buy", {{}}) at gateways
        expect always[0,<50..{8 * HOUR}>] not filled(ref == o.ref, price > o.price) at o.engine""", ORDER),
    Family("cancelled", 100, """on c: cancel({}) at gateways expect eventually[0,<3..10>]
        (removed(ref == c.ref) at c.engine and always[1,<20..100>] not filled(ref == c.ref) at c.engine)""",
           ORDER[:1]),
    Family("not_in_halt", 50, """on o: order({}) at gateways expect halted(symbol == o.symbol) at o.engine
        implies eventually[0,<2..10>] rejected(ref == o.ref) at o.engine""", ORDER),
    Family("booked", 100, f"""on t: trade({{}}) at engines
        expect eventually[0,<100..{HOUR}>] booked(id == t.id, size == t.size) at t.clearer""", TRADE),
    Family("published", 100, """on t: trade({}) at engines
        expect eventually[0,<3..10>] tick(symbol == t.symbol) at t.feed""", TRADE),
    Family("halt_is_quiet", 20, """on h: halt({}) at engines expect next next
        (not tick(symbol == h.symbol) at feeds «until|unless|until[0,600]» resume(symbol == h.symbol) at here)""",
           ('symbol != "S<0..300>"',)),
    Family("throttle", 100, """on o: order({}) at gateways
        expect count[-<5..10>,0](order(firm == o.firm) at here) <= <2000..9000>""", ORDER),
]


def run(world):
    symbols = [f"S{n}" for n in range(3000)]
    symbol_of, firm_of = world.zipf(symbols, 1), world.zipf(range(1, 400), 0.9)
    sessions, trades, halts = {}, {engine: itertools.count(10**9 * i) for i, engine in enumerate(ENGINES, 1)}, {}
    for symbol in world.sample(symbols[5:400], max(2, world.epochs // 10)):
        start = world.uniform(0, world.epochs)
        halts[symbol] = (start, world.after(start, 30))
        for time, kind in zip(halts[symbol], ("halt", "resume")):
            world.emit(engine_of(symbol), time, kind, symbol=symbol)
    for time, gateway in world.arrivals(GATEWAYS, 9000):
        firm, symbol = firm_of(), symbol_of()
        serial = next(sessions.setdefault((gateway, firm), itertools.count(world.randrange(10**6))))
        order = dict(ref=f"F{firm:03d}G{gateway[-1]}-{serial:08d}", firm=firm, symbol=symbol, engine=engine_of(symbol),
                     side=world.choice(["buy", "sell"]), price=10_000 + int(symbol[1:]) * 7 + world.randrange(40),
                     size=100 * world.randint(1, 10))
        world.emit(gateway, max(0, time - 0.01), "checked", ref=order["ref"], firm=firm)
        world.emit(gateway, time, "order", **order)
        time = world.after(time, 0.05)
        start, end = halts.get(symbol, (0, 0))
        if start <= time < end or world.chance(0.01):
            world.emit(order["engine"], time, "rejected", ref=order["ref"])
        elif not world.chance(0.0001):
            rest(world, time, gateway, order, trades[order["engine"]])


def engine_of(symbol):
    return ENGINES[int(symbol[1:]) % len(ENGINES)]


def rest(world, time, gateway, order, trades):
    ref, engine, symbol = order["ref"], order["engine"], order["symbol"]
    world.emit(engine, time, "accepted", ref=ref)
    if world.chance(0.5):
        time = world.after(time, 8, 1.2)
        world.emit(gateway, time, "cancel", ref=ref, firm=order["firm"], engine=engine)
        world.emit(engine, world.after(time, 0.05), "removed", ref=ref)
        return
    parts = world.choice([1, 1, 2])
    for _ in range(parts):
        time, size, number = world.after(time, 1, 1.5), order["size"] // parts, next(trades)
        price = order["price"] + (1 if world.chance(0.0002) else -world.randrange(3))
        clearer, feed = CLEARERS[order["firm"] % 2], FEEDS[int(symbol[1:]) // 4 % 2]
        world.emit(engine, time, "filled", ref=ref, price=price, size=size)
        world.emit(engine, time, "trade", id=number, symbol=symbol, size=size, clearer=clearer, feed=feed)
        world.emit(feed, world.after(time, 0.2), "tick", symbol=symbol, price=price)
        world.emit(clearer, world.after(time, 10), "booked", id=number, size=size)
