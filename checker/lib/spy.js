// Secrecy. The coalition has q-1 validators' folders, the exchange's key, all traffic between validators, and every validator's
// data, log, metrics and routes. The spy knows every secret, works out each value that would let the coalition open a bid, and
// searches for those at every byte offset. Controls show that the search finds each kind once it is allowed to exist.
'use strict';
const fs = require('node:fs');
const { until } = require('./http');
const { range } = require('./cluster');
const { slotOf, bidKey, bodyMask, scalar, mul, base, xor, big, small, interpolate } = require('./protocol');
const { shuffled } = require('./traders');
const { group } = require('./model');
const { hex, unhex, int, long, H } = require('./wire');

const subsets = (xs, k) => (k ? xs.flatMap((x, i) => subsets(xs.slice(i + 1), k - 1).map((s) => [x, ...s])) : [[]]);
const blind = ([j, x], auction) => scalar(Buffer.concat([0, 1].map((i) => H('tdh2-blind', int(j), x, int(i), int(32), auction))));
const read = (f) => { try { return fs.readFileSync(f); } catch { return Buffer.alloc(0); } };

async function sweep(c, rec, lots = 24) {
  const P = c.protocol, hay = [];
  await Promise.all(c.processes.map(async (p) => {
    const routes = ['/v1/status', '/v1/auctions', '/v1/accounts', '/v1/accounts/desk-a', '/v1/payouts', '/v1/log/blocks?from=1', '/health/ready', ...rec.auctions.flatMap((a) =>
      ['', '/listing', '/terms', '/result', '/lots?lots=0,1', '/rows?lot=0&lastLot=23', '/end', '/chunks/0', ...range(lots).flatMap((l) => range(l < 2 ? 4 : 1).map((n) => `/lots/${l}/shares?page=${n}`)),
        ...c.all.flatMap((v) => range(Math.min(lots, 4)).map((n) => `/chunks/${n}?lane=${v}.1`))].map((r) => `/v1/auctions/${a.id}${r}`))];
    for (const route of routes) { const r = await p.ask(route, { headers: P.pass(c.exchange), timeoutMs: 3000 }); hay.push([`${p.validator}${route}`, r.body, Date.now()]); }
    const port = [...read(`${p.dir}/validator.log`).toString().matchAll(/metrics are served on port (\d+)/g)].at(-1)[1];
    hay.push([`metrics of ${p.validator}`, Buffer.from(await (await fetch(`http://127.0.0.1:${port}/metrics`)).arrayBuffer()), Date.now()]);
  }));
  return hay;
}

const files = (dir) => (fs.existsSync(dir) ? fs.readdirSync(dir, { recursive: true }) : []).map((f) => [`${dir}/${f}`, read(`${dir}/${f}`), Date.now()]);
const disks = (c) => [...c.processes.map((p) => p.dir), ...range(c.protocol.q - 1, 1).map((v) => c.file(`c/validator-${v}/keys`)), c.file('exports')].flatMap(files);

/** Needles are [kind, about, bytes]. Returns those found, each with a place. */
function search(hay, needles) {
  const starts = new Uint8Array(1 << 24), byStart = group(needles, (n) => n[2].readInt32LE()), found = new Map();
  for (const [, , b] of needles) starts[b.readUIntLE(0, 3)] = 1;
  for (const [place, b] of hay) for (let i = 0; i + 4 <= b.length; i++) {
    if (starts[b[i] | b[i + 1] << 8 | b[i + 2] << 16]) for (const n of byStart.get(b.readInt32LE(i)) ?? []) if (n[2].equals(b.subarray(i, i + n[2].length))) found.set(n, place);
  }
  return [...found].map(([[kind, about], place]) => ({ kind, about, place }));
}

function openers(c, rec, a, bytes, about, blinded) {
  const u = bytes.subarray(96, 128), K = mul(unhex(rec.x), u), { q } = c.protocol;
  const out = [['K', K], ['bid key', bidKey(a.raw, bytes, K)], ...c.shares.slice(q - 1).map(([, x]) => ['plain share', mul(x, u)])];
  if (blinded) {
    const ts = c.shares.map((s) => [s[0], small(big(s[1]) + big(blind(s, a.raw)))]);
    a.combined ??= subsets(ts, q).map((s) => hex(interpolate(s)));
    out.push(...ts.map(([, t]) => ['blinded share', mul(t, u)]), ...a.combined.map((t) => ['combination', mul(unhex(t), u)]));
  }
  return out.map(([kind, b]) => [kind, about, b]);
}

/** Amounts as numbers and as text. A binary one leaves out its leading zeros and takes in what follows it, to keep the search quick. */
const forms = (cents, mw) => [Buffer.concat([long(cents), long(mw), Buffer.alloc(8)]).subarray(4), long(cents).reverse(), Buffer.from((cents / 100).toFixed(2))];

module.exports = class Spy {
  constructor() { this.days = 0; this.seen = new Map(); }

  async before(c, rec) {
    const closeMs = rec.auctions[0].closeMs, routes = sweep(c, rec, 1);
    await until(closeMs - 4000);
    const stores = disks(c);
    await until(closeMs - 200);
    const sizes = c.processes.flatMap((p) => ['traffic', 'validator.log'].map((f) => [`${p.dir}/${f}`, fs.statSync(`${p.dir}/${f}`).size, Date.now()]));
    const all = [...stores, ...await routes, ...sizes.map(([f, size, atMs]) => [f, read(f).subarray(0, size), atMs])];
    this.hay = all.filter(([, , atMs]) => atMs < closeMs);
    this.tooLate = all.length - this.hay.length;
  }

  async after(c, rec) {
    const leak = (when) => (f) => rec.noted.push(['secrecy', `${when}: the ${f.kind} of ${f.about} is in ${f.place}`]);
    const control = (found, kinds) => kinds.forEach((k) => found.some((f) => f.kind === k) || rec.noted.push(['control', `the search finds no ${k} where there must be one`]));
    const early = [], never = [], controls = [], counts = rec.spied = { sealed_before: 0, sealed_after: 0 };
    for (const [j, x] of c.shares.slice(c.protocol.q - 1)) {
      never.push(['key share', j, x]);
      for (const a of rec.auctions) { const z = blind([j, x], a.raw); early.push(['blind', j, z]); never.push(['blinded key share', j, small(big(x) + big(z))]); controls.push(['public blind', j, base(z)]); }
    }
    const amounts = new Map();
    for (const a of rec.auctions) {
      const rows = new Map(a.rows.map((r) => [r.slot, r])), cut = new Map(a.cut.map(([shard, , b]) => [hex(slotOf(a.raw, shard, unhex(b))), unhex(b)]));
      const all = new Map([...cut, ...a.sent.filter((e) => e.sentMs).map((e) => [e.slot, e.bytes])]);
      for (const l of a.lots) amounts.set(`${l.reserve}/0`, [l.reserve, 0]);
      for (const [i, [slot, b]] of shuffled([...all]).entries()) {
        if ((b[1] & 15) === 2) continue;
        const status = cut.has(slot) ? rows.get(slot)?.status ?? 'commit' : 'outside the cut', what = a.sent.find((e) => e.slot === slot)?.what, about = `${what} ${slot} (${status})`;
        // A trader that commits a set whose members lack receipts has given their keys away itself.
        const stays = status === 'outside the cut' || status === 'bad_signature' || (status === 'incomplete' && !/short|commit-first/.test(what));
        const needles = openers(c, rec, a, b, about, stays || i < 200), m = xor(b.subarray(128, 160), bodyMask(needles[1][2], b));
        early.push(...needles.filter(([k]) => !/blinded|combination/.test(k)));
        if (stays) { never.push(...needles); counts.sealed_after++; counts[`sealed ${status}`] = (counts[`sealed ${status}`] ?? 0) + 1; } else controls.push(...needles, ['ciphertext', about, b.subarray(96, 160)]);
        counts.sealed_before++;
        if (m.subarray(16, 31).some(Boolean)) rec.noted.push(['control', `the spy has a wrong key for ${about}`]);
        if ((b[1] & 15) === 1) amounts.set(`${m.readBigInt64BE()}/${m.readBigInt64BE(8)}`, [Number(m.readBigInt64BE()), Number(m.readBigInt64BE(8))]);
        // The desks seal one price and quantity over and over, every day. No part that comes from a secret may repeat.
        if (rows.get(slot)?.account.startsWith('desk')) for (const [part, from, to, scope] of [['salt', 80, 88, slot], ['u', 96, 128, slot], ['body', 128, 136, slot], ['tag', 56, 64, `${a.id}${hex(b.subarray(8, 16))}`], ['mark', 88, 96, `${a.id}${b[3]}`], ['link', 296, 312, slot]]) {
          const name = part + hex(b.subarray(from, to));
          if (b.subarray(from, to).some(Boolean) && !(part === 'tag' && b[1] & 32) && (this.seen.get(name) ?? scope) !== scope) rec.noted.push(['secrecy', `the ${part} of ${slot} repeats an earlier one`]);
          this.seen.set(name, scope);
        }
      }
    }
    const prices = [...amounts.values()].flatMap(([cents, mw]) => forms(cents, mw).map((b) => ['amount', `${cents}x${mw}`, b]));
    const whole = (hay) => [...new Set([...amounts.values()].map(([cents]) => cents))].flatMap((cents) => hay.filter(([, b]) => b.includes(long(cents))).map(([place]) => ({ kind: 'amount', about: `${cents}x`, place })));
    // The desks' price is yesterday's, which is public by now.
    const fresh = (f) => !this.days || !String(f.about).startsWith(`${rec.deskUnit * 5}x`);
    [...search(this.hay, [...early, ...never.filter(([k]) => /key share/.test(k)), ...prices]), ...whole(this.hay)].filter(fresh).forEach(leak('before the close'));
    control(search(this.hay, controls), ['ciphertext', 'public blind', 'blinded share', 'combination']);
    const later = [...await sweep(c, rec), ...disks(c)];
    search(later, never).forEach(leak('after the close'));
    control([...search(later, controls), ...whole(later)], ['K', 'bid key', 'plain share', 'amount']);
    const mb = (hay) => Math.round(hay.reduce((s, [, b]) => s + b.length, 0) / 1e6);
    Object.assign(counts, { mb_before: mb(this.hay), places_before: this.hay.length, places_read_too_late: this.tooLate, mb_after: mb(later) });
    this.days++;
  }
};
