"""Orders and shipments: one serial order number for all fronts, serial tracking codes, (order, line) keys,
deadlines of hours and none at all, rare refunds that look a day back, and a small group of carriers."""
import itertools

from world import HOUR, Family, names

FRONTS, GATEWAYS, DEPOTS, CARRIERS = names("front", 8), names("pay", 3), names("depot", 10), names("carrier", 3)
GROUPS = {"fronts": FRONTS, "gateways": GATEWAYS, "depots": DEPOTS, "carriers": CARRIERS}
DECLARATIONS = """\
event viewed(customer: text, sku: text)
event placed(order: int, customer: text, total: int, seller: int, tier: text, gateway: node, depot: node)
event cancelled(order: int, depot: node)
event charged(order: int, total: int)
event declined(order: int)
event refunded(order: int, total: int)
event reserved(order: int, line: int, sku: text, units: int)
event picked(order: int, line: int, units: int)
event shipped(order: int, tracking: text, seller: int, grams: int, gateway: node)
event scanned(tracking: text, status: text)
event opened(dock: int)
event closed(dock: int)
state open(dock) from opened to closed

"""
ORDER = ("seller == <1..300>", "total >= <500..9000>", 'tier «==|!=» "«basic|plus|business»"')
PARCEL = ("seller == <1..300>", "grams «<|>» <200..3000>")
FAMILIES = [
    Family("paid", 400, """on o: placed({}) at fronts expect eventually[0,<30..600>]
        (charged(order == o.order«, total == o.total||, total <= o.total») at o.gateway
         or declined(order == o.order) at o.gateway «|or cancelled(order == o.order) at here»)""", ORDER),
    Family("shipped", 400, f"""on o: placed({{}}) at fronts expect eventually«|[0,<{HOUR}..{48 * HOUR}>]»
        (shipped(order == o.order) at o.depot or cancelled(order == o.order) at here)""", ORDER),
    Family("charged_once", 100, f"""on o: placed({{}}) at fronts
        expect count[0,<50..{HOUR}>](charged(order == o.order) at o.gateway) <= 1""", ORDER),
    Family("paid_first", 100, """on o: placed({}) at fronts expect not shipped(order == o.order) at o.depot
        «until[0,<100..900>]|until|unless» (charged(order == o.order) at o.gateway
        or declined(order == o.order) at o.gateway)""", ORDER),
    Family("picked", 150, """on r: reserved({}) at depots expect eventually[0,<100..6000>]
        picked(order == r.order, line == r.line, units «==|>=» r.units) at here""",
           ('sku == "SKU-<1000..1400>"', "units > <1..3>")),
    Family("collected", 150, f"""on s: shipped({{}}) at depots expect eventually[0,<600..{4 * HOUR}>]
        scanned(tracking == s.tracking, status == "collected") at carriers""", PARCEL),
    Family("refund_had_order", 20, f"""on r: refunded({{}}) at gateways
        expect once[0,<{HOUR}..{24 * HOUR}>] placed(order == r.order, total >= r.total) at fronts""",
           ("total > <100..20000>",)),
    Family("cancel_stops", 20, """on c: cancelled({}) at fronts
        expect always[<5..20>,<50..3000>] not shipped(order == c.order) at c.depot""", ("order > <1..99>",)),
    Family("dock_open", 40, "on epoch expect eventually[0,<20..80>] nodes(open(dock == <0..5>) at depots) >= <1..3>"),
]


def run(world):
    orders, parcels = itertools.count(48_210_000), {depot: itertools.count(7_000_000) for depot in DEPOTS}
    sku, seller = world.zipf([f"SKU-{n}" for n in range(1000, 50_000)], 0.9), world.zipf(range(1, 5000), 1)
    any_depot, gateway = world.zipf(DEPOTS, 0.5), world.zipf(GATEWAYS, 1)
    for time, front in world.arrivals(FRONTS, 10_000):
        world.emit(front, time, "viewed", customer=f"c{world.randrange(10**7)}", sku=sku())
    for time, front in world.arrivals(FRONTS, 5000):
        depot = DEPOTS[FRONTS.index(front)] if world.chance(0.6) else any_depot()
        order = dict(order=next(orders), customer=f"c{world.randrange(10**7)}", seller=seller(), depot=depot,
                     total=int(world.lognormvariate(8, 1)), tier=world.choice(["basic", "basic", "plus", "business"]),
                     gateway=gateway())
        world.emit(front, time, "placed", **order)
        paid = world.after(time, 5)
        if world.chance(0.03):
            world.emit(order["gateway"], paid, "declined", order=order["order"])
            world.emit(front, world.after(paid, 2), "cancelled", order=order["order"], depot=depot)
        elif not world.chance(0.0002):
            fulfil(world, paid, order, sku, f"1Z{depot[-2:]}W{next(parcels[depot]):010d}")
    for depot, dock in itertools.product(DEPOTS, range(6)):
        time = 0
        while time < world.epochs:
            world.emit(depot, time, "opened", dock=dock)
            time = world.after(time, 200)
            world.emit(depot, time, "closed", dock=dock)
            time = world.after(time, 40)


def fulfil(world, time, order, sku, tracking):
    number, depot, gateway = order["order"], order["depot"], order["gateway"]
    for _ in range(2 if world.chance(0.0002) else 1):
        world.emit(gateway, time, "charged", order=number, total=order["total"])
    packed = time
    for line in range(world.choice([1, 1, 2, 3])):
        units, reserved = world.choice([1, 1, 1, 2, 4]), world.after(time, 2)
        picked = world.after(reserved, 12)
        world.emit(depot, reserved, "reserved", order=number, line=line, sku=sku(), units=units)
        world.emit(depot, picked, "picked", order=number, line=line, units=units)
        packed = max(packed, picked)
    time = world.after(packed, 6)
    world.emit(depot, time, "shipped", order=number, tracking=tracking, seller=order["seller"], gateway=gateway,
               grams=int(world.lognormvariate(6.5, 1)))
    carrier = world.choice(CARRIERS)
    for status in ("collected", "delivered"):
        time = world.after(time, 12)
        world.emit(carrier, time, "scanned", tracking=tracking, status=status)
    if world.chance(0.01):
        world.emit(gateway, world.after(time, 20), "refunded", order=number, total=order["total"])
