package pairstest

import (
	"fmt"
	"slices"
)

func always(series ...string) func(*server, int64) ([]string, bool) {
	return func(*server, int64) ([]string, bool) { return series, true }
}

// machine is a target with steady series.
func machine(instance string) source {
	at := " job=node instance=" + instance
	return source{name: instance, up: "up" + at, exposes: always("load"+at, "cpu n=0"+at, "cpu n=1"+at)}
}

// application is a target with a series that is replaced every few scrapes.
func (w *world) application(instance string) source {
	at, lasts := " job=app instance="+instance, 2*w.interval+w.random.Int64N(3*w.interval)
	return source{name: instance, up: "up" + at, exposes: func(_ *server, t int64) ([]string, bool) {
		return []string{"info" + at, "requests" + at, fmt.Sprint("state v=", t/lasts, at)}, true
	}}
}

func recorded(series ...string) source { return source{name: series[0], exposes: always(series...)} }

func (src source) withoutUp() source {
	src.up = ""
	return src
}

func (src source) during(from, to int64) source {
	exposes := src.exposes
	src.exposes = func(s *server, t int64) ([]string, bool) {
		if t < from || t >= to {
			return nil, false
		}
		return exposes(s, t)
	}
	return src
}

// withOwn gives each server one more series, which has the server's name as a label.
func (src source) withOwn(series string) source {
	exposes := src.exposes
	src.differs, src.exposes = true, func(s *server, t int64) ([]string, bool) {
		common, exists := exposes(s, t)
		return append([]string{series + " of=" + s.name}, common...), exists
	}
	return src
}

// usual gives some servers what most sites have, at addresses that all sites share.
func (w *world) usual(servers []*server) []*server {
	for _, src := range []source{machine("localhost"), w.application("shop"), recorded("job:load:sum job=node"), machine("pod").during(w.length/4, w.length*9/10)} {
		w.scrape(src, servers...)
	}
	return servers
}

// crowd gives some servers over 256 targets.
func (w *world) crowd(from, to int64, servers ...*server) {
	for i := range 260 {
		at := fmt.Sprint(" job=crowd instance=", i)
		w.scrape(source{name: at, up: "up" + at, exposes: always("load" + at)}.during(from, to), servers...)
	}
}

func (w *world) afflictOne(servers []*server) []*server {
	w.afflict(servers[w.random.IntN(len(servers))], "", "restart", "dies", "backlog", "stuck queue")
	return servers
}

func (w *world) pairsOfSites(tenant string) {
	w.usual(w.afflictOne(w.site(tenant, "site=east", "0", "1")))
	w.usual(w.afflictOne(w.site(tenant, "site=west", "0", "1")))
}

// recorders adds two unrelated servers without an up, each with its own results of one rule.
func (w *world) recorders(tenant string) {
	for _, s := range w.site(tenant, "", "0", "1") {
		w.scrape(recorded("job:orders:sum job=shop n=0 of="+s.name, "job:orders:sum job=shop n=1 of=other"+s.name), s)
	}
}

func (w *world) tenants() {
	w.usual(w.afflictOne(w.site("", "", "0", "1")))
	w.usual(w.site("reversed", "", "1", "0"))
	w.usual(w.site("lone", "", "1"))
	w.recorders("recorders")
}

// worldKinds draws each kind of world.
var worldKinds = map[string]func(*world){
	"a pair":  func(w *world) { w.usual(w.afflictOne(w.site("", "", "0", "1"))) },
	"sites":   func(w *world) { w.pairsOfSites("") },
	"tenants": (*world).tenants,
	"shards": func(w *world) {
		for _, shard := range []string{"a", "b"} {
			pair := w.site("", "", shard+"0", shard+"1")
			w.afflictOne(pair)
			w.scrape(machine(shard), pair...)
			w.scrape(w.application(shard), pair...)
		}
	},
	"a lone server with failing targets": func(w *world) {
		lone := w.site("", "", "0")
		w.afflictOne(lone)
		for i := range int64(8) {
			src, born := machine(fmt.Sprint(i)), w.interval+w.random.Int64N(w.length/4)
			healthy := src.exposes
			src.interval, src.exposes = 2*w.interval, func(s *server, t int64) ([]string, bool) {
				if t >= born+2*(1+i/2)*w.interval {
					return nil, true
				}
				return healthy(s, t)
			}
			w.scrape(src.during(born, w.length), lone...)
		}
	},
	"a small pair with a backlog": func(w *world) {
		pair := w.site("", "", "0", "1")
		w.afflict(pair[0], "backlog")
		w.scrape(machine("shop"), pair...)
		w.scrape(recorded("job:orders:sum job=shop"), pair...)
		for _, s := range pair {
			w.scrape(machine("host"+s.name), s)
			w.scrape(recorded("instance:load:sum job=node instance=host"+s.name), s)
		}
	},
	"a lone site beside a large pair": func(w *world) {
		w.crowd(0, w.length, w.site("", "site=prod", "1", "0")...)
		w.scrape(machine("later").during(w.length/2, w.length), w.site("", "site=dev", "0")...)
	},
	"sites behind a relay": func(w *world) {
		east, west := w.site("", "site=east", "0", "1"), w.site("", "site=west", "0", "1")
		for _, s := range w.servers {
			s.relayed = true
		}
		w.afflict(east[0], "dies")
		w.usual(east)
		w.usual(west)
	},
	"a new shard": func(w *world) {
		shards, moved := w.site("", "", "0", "shard-1-0"), w.length/4
		w.crowd(0, w.length, shards...)
		w.points = slices.DeleteFunc(w.points, func(p datum) bool { return (p.T < moved) != (p.server == shards[0]) })
		shards[1].starts = moved
		w.scrape(machine("stays"), shards[0])
		w.scrape(machine("later").during(moved+130*Second, w.length), shards[1])
	},
	"a pair without up that differs in one series": func(w *world) {
		pair := w.site("", "", "0", "1")
		w.scrape(machine("localhost").withoutUp().withOwn("requests job=node instance=localhost"), pair...)
		w.scrape(w.application("shop").withoutUp(), pair...)
	},
	"a pair without up": func(w *world) {
		pair := w.site("", "", "0", "1")
		w.afflictOne(pair)
		w.scrape(machine("localhost").withoutUp(), pair...)
		w.scrape(w.application("shop").withoutUp(), pair...)
	},
	"alerts at several intervals": func(w *world) {
		pair := w.site("", "", "0", "1")
		w.scrape(machine("localhost"), pair...)
		w.scrape(source{name: "Busy", interval: 5 * Second, exposes: func(_ *server, t int64) ([]string, bool) {
			if t%Minute >= 35*Second {
				return nil, false
			}
			return []string{"ALERTS job=node alertname=Busy"}, true
		}}, pair...)
		for i := range 3 {
			slow := recorded(fmt.Sprint("ALERTS job=node alertname=Full", i))
			slow.interval = 30 * Second
			w.scrape(slow, pair...)
		}
	},
	"shards that divide one target": func(w *world) {
		w.scrape(machine("ksm").withOwn("pod_info job=node instance=ksm"), w.site("", "", "0", "shard-1-0")...)
	},
	"an exporter that sets the site's label": func(w *world) {
		for _, name := range []string{"east", "west"} {
			pair, at := w.site("", "cluster="+name, "0", "1"), " job=search instance=localhost"
			if name == "east" {
				w.afflict(pair[0], "dies")
			}
			w.scrape(source{name: name, up: "up" + at, exposes: always("info"+at, "health cluster=logs-"+name+at)}, pair...)
		}
	},
}
