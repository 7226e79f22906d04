// Each day's faults. `at(s)` waits until s seconds after the first close. `v` lists the validators from the log's leader on,
// `spare` are n-q of them and `bad` 2q-n-1. A day that loses its quorum notes when, in `gone` and `back`.
'use strict';
const lying = (...lies) => async ({ c, at, bad, spare, v }) => {
  c.tell(bad, { lies });
  await at(-3); await c.kill(v.slice(bad.length, spare.length));
};
const faults = module.exports = {
  async calm() {},
  async kill({ c, at, spare }) { await at(-1); await c.kill(spare); },
  async pause({ c, at, spare, v }) {
    const last = v.slice(-spare.length);
    await at(-16); c.signal(last, 'SIGSTOP'); await at(-9); c.signal(last, 'SIGCONT'); await at(-2); c.signal(spare, 'SIGSTOP'); await at(6); c.signal(spare, 'SIGCONT');
  },
  async cutoff({ c, at, spare }) { await at(-18); c.cut(spare); await at(2); c.heal(); },
  async split({ c, at, v, rec }) { await at(-1.5); c.cut(v.slice(0, v.length >> 1)); rec.gone = Date.now(); await at(7); rec.back = Date.now(); c.heal(); },
  async outage({ c, at, v, spare, rec }) {
    const down = v.slice(0, spare.length + 1);
    await at(-15); await c.kill(down); rec.gone = Date.now(); await at(6); rec.back = Date.now(); c.start(down.slice(0, 1));
  },
  async wipe({ c, at, bad, v, spare }) {
    await at(-20); await c.kill(bad); c.wipe(bad); c.start(bad);
    if (await c.ready(bad, 19000)) { await at(-1); await c.kill(v.slice(-spare.length)); }
  },
  async rollback({ c, at, bad }) { await at(-22); await c.snapshot(bad); await at(-8); await c.kill(bad); c.rollBack(bad); c.start(bad); },
  async killall({ c, at }) { await at(-22); await c.kill(c.all); c.start(c.all); },
  async killafter({ c, at, bad, rec }) { await at(0.1 + Math.random() * 0.8); await c.kill(c.all); c.wipe(bad); rec.back = Date.now(); c.start(c.all); },
  async shardloss({ c, at, rec }) { await at(-2); await c.kill(c.all, c.protocol.shards - 1); rec.gone = Date.now(); await at(3); rec.back = Date.now(); c.start(c.all); },
  async flap({ c, at }) {
    for (let t = -20; t < 6; t += 0.3 + Math.random()) { await at(t); c.heal(); if (Math.random() < 0.6) c.cut(c.all.filter(() => Math.random() < 0.3)); }
    c.heal();
  },
  async chaos({ c, at }) {
    for (let t = -22; t < 8; t += 0.5 + 1.5 * Math.random()) {
      const some = c.all.filter(() => Math.random() < 0.3), dice = Math.random();
      await at(t); c.heal(); c.signal(c.all, 'SIGCONT');
      if (dice < 0.4) c.cut(some); else if (dice < 0.6) c.signal(some, 'SIGSTOP');
      else if (dice < 0.78) { await c.kill(some.slice(-1), Math.floor(Math.random() * c.protocol.shards)); c.start(c.all); }
    }
    c.heal(); c.signal(c.all, 'SIGCONT');
  },
  async ahead({ c, at, bad }) { await at(-12); c.tell(bad, { skew_ms: 15000 }); },
  async behind({ c, at, bad }) { await at(-12); c.tell(bad, { skew_ms: -15000, lies: ['late'] }); },
  async smuggle({ c, bad }) { c.tell(bad, { lies: ['false_word'] }); },
  equivocate: lying('equivocate', 'omit', 'bad_shares'),
  fork: lying('fork', 'false_cuts', 'false_claims'),
  garble: lying('garble', 'late', 'stall'),
  copies: lying('copy_bids'),
};

// `flood+FAULT` adds more entries in the last seconds than the lanes can take.
for (const [name, fault] of Object.entries(faults)) faults[`flood+${name}`] = (day) => Promise.all([day.flood(), fault(day)]);
