// A cluster of real processes on the loopback, and its faults. Lies, partitions and skew use the rehearsal's main class.
'use strict';
const { spawn, execFile, execFileSync } = require('node:child_process');
const { once: event } = require('node:events');
const fs = require('node:fs');
const path = require('node:path');
const { Connection, once, sleep } = require('./http');
const { Protocol, keyOf } = require('./protocol');
const { unhex } = require('./wire');

const range = (n, from = 0) => Array.from({ length: n }, (_, i) => from + i);
const readJson = (file) => JSON.parse(fs.readFileSync(file));
const jdk = (tool) => (process.env.JAVA_HOME ? `${process.env.JAVA_HOME}/bin/${tool}` : tool);
const healthy = () => ({ skew_ms: 0, cut_off_from: [], hung_from: [], silent: false, lies: [], forgettings_ms: [] });

class Cluster {
  constructor(home, dir, options) { Object.assign(this, { home, dir, options, all: range(options.n, 1), processes: [], children: new Set(), crashes: [], events: [] }); }
  file(...names) { return path.join(this.dir, ...names); }
  of(validators) { return this.processes.filter((p) => validators.includes(p.validator)); }
  shard(shard) { return this.processes.filter((p) => p.shard === shard); }
  log(what) { this.events.push([Date.now(), what]); }
  track(child) { this.children.add(child); return child.on('exit', () => this.children.delete(child)); }

  gavel(...args) {
    const env = { ...process.env, GAVEL_JAVA_OPTS: '-Xmx700m -XX:TieredStopAtLevel=1', XDG_CACHE_HOME: path.join(this.dir, '..', 'cache'),
      GAVEL_CLUSTER: this.file('c/validator-1/cluster.json'), GAVEL_EXCHANGE_KEY: this.file('c/exchange.key') };
    const began = Date.now();
    return new Promise((done) => this.track(execFile(`${this.home}/bin/gavel`, args.map(String), { env, cwd: this.dir, timeout: 180000, maxBuffer: 1 << 28 },
      (error, out, err) => done({ args: args.join(' '), code: error ? error.code ?? -1 : 0, out, err, began, ended: Date.now() }))));
  }

  /** Repeats a command that exits with 3, as the manual says. */
  async order(...args) {
    const began = Date.now();
    for (let tries = 1; ; tries++) { const r = await this.gavel(...args); if (r.code !== 3 || tries === 6) return { ...r, began, tries }; }
  }

  async sure(...args) { const r = await this.order(...args); if (r.code) throw new Error(`${r.args} exited ${r.code}: ${r.err}${r.out}`); return r; }

  async create() {
    const { n, shards, tapped } = this.options;
    try { await this.sure('cluster', 'up', '--dir', 'c', '--validators', n, '--shards', shards); } finally { await this.gavel('cluster', 'down', '--dir', 'c'); }
    this.protocol = new Protocol(readJson(this.file('c/validator-1/cluster.json')));
    this.exchange = keyOf('exchange', unhex(readJson(this.file('c/exchange.key')).seed));
    this.shares = this.all.map((v) => { const d = this.file(`c/validator-${v}/keys`); return [v, unhex(readJson(`${d}/${fs.readdirSync(d).find((f) => f.startsWith('share'))}`).share.secret)]; });
    for (const validator of this.all) for (const shard of range(shards)) {
      const m = this.protocol.members[validator - 1];
      const p = { validator, shard, port: m.endpoints[shard].apiPort, pin: m.tlsPin, dir: this.file(`c/validator-${validator}/shard-${shard}`), handicap: healthy() };
      // Without this setting the metrics are 2,000 above the API's port.
      fs.writeFileSync(`${p.dir}/config.json`, JSON.stringify({ ...readJson(`${p.dir}/config.json`), metrics: undefined }));
      const connections = range(3).map(() => new Connection(p));
      let turn = 0;
      this.processes.push(Object.assign(p, { ask: (route, o) => connections[turn++ % 3].request(route, o) }));
    }
    if (tapped) execFileSync(jdk('javac'), ['-proc:none', '-cp', `${this.home}/lib/*`, '-d', this.file('tap'), `${__dirname}/Tap.java`]);
    this.start(this.all);
    if (!await this.ready(this.all, 120000)) throw new Error('the cluster did not become ready');
  }

  start(validators) {
    this.log(`start ${validators}`);
    const h = this.home, jars = fs.readdirSync(h, { recursive: true }).filter((f) => f.endsWith('.jar')).map((f) => `${h}/${f}`);
    for (const p of this.of(validators).filter((x) => !x.child)) {
      const out = fs.openSync(`${p.dir}/validator.log`, 'a');
      const child = p.child = this.track(spawn(jdk('java'), [`@${h}/libexec/common.options`, `@${h}/libexec/validator.options`, '-Xmx380m', '-Dgavel.cold=true', '-XX:ActiveProcessorCount=2',
        `-Djava.library.path=${h}/native:${h}/native/META-INF/native`, ...(process.env.NODE_FLAGS?.split(' ') ?? []), '-cp', [...jars, this.file('tap')].join(':'),
        this.options.tapped ? 'Tap' : 'gavel.rehearsal.cluster.RehearsedValidator', 'RUN', p.validator, `${p.dir}/config.json`, this.file('c/roster.json')], { stdio: ['pipe', out, out] }));
      fs.closeSync(out);
      child.stdin.on('error', () => {}).write(`${JSON.stringify(p.handicap)}\n`);
      child.on('exit', (code) => { if (p.child === child) { p.child = null; if (!p.handicap.lies.length) this.crashes.push(`${p.validator}/${p.shard} exited by itself (${code})`); } });
    }
  }

  tell(validators, change) {
    this.log(`${JSON.stringify(change)} ${validators}`);
    for (const p of this.of(validators)) { Object.assign(p.handicap, change); p.child?.stdin.write(`${JSON.stringify(p.handicap)}\n`); }
  }

  cut(side) { const rest = this.all.filter((v) => !side.includes(v)); this.tell(side, { cut_off_from: rest }); this.tell(rest, { cut_off_from: side }); }
  heal() { this.tell(this.all, { cut_off_from: [] }); }

  async kill(validators, shard) {
    this.log(`kill ${validators} ${shard ?? ''}`);
    await Promise.all(this.of(validators).filter((p) => p.child && (shard ?? p.shard) === p.shard).map((p) => { const { child } = p; p.child = null; child.kill('SIGKILL'); return event(child, 'exit'); }));
  }

  signal(validators, signal) { this.log(`${signal} ${validators}`); for (const p of this.of(validators)) p.child?.kill(signal); }
  wipe(validators) { this.log(`wipe ${validators}`); for (const p of this.of(validators)) { fs.rmSync(`${p.dir}/data`, { recursive: true }); fs.mkdirSync(`${p.dir}/data`); } }

  async snapshot(validators) {
    this.signal(validators, 'SIGSTOP');
    await sleep(50);
    for (const p of this.of(validators)) execFileSync('cp', ['-a', `${p.dir}/data`, `${p.dir}/old`]);
    this.signal(validators, 'SIGCONT');
  }

  rollBack(validators) { this.log(`roll back ${validators}`); for (const p of this.of(validators)) { fs.rmSync(`${p.dir}/data`, { recursive: true }); fs.renameSync(`${p.dir}/old`, `${p.dir}/data`); } }

  /** Ends every fault. A liar is restarted as an honest validator. */
  async restore() {
    this.signal(this.all, 'SIGCONT');
    await this.kill(this.processes.filter((p) => p.handicap.lies.length).map((p) => p.validator));
    this.tell(this.all, healthy());
    this.start(this.all);
    return this.ready(this.all, 90000);
  }

  /** Waits until every process that runs answers on its port. The 30 s count from there, and not from a JVM's start. */
  listening() { return Promise.all(this.processes.map(async (p) => { while (p.child && !(await p.ask('/v1/status', { timeoutMs: 2000 })).status) await sleep(200); })); }

  async ready(validators, limitMs) {
    const end = Date.now() + limitMs;
    return (await Promise.all(this.of(validators).map(async (p) => {
      for (; Date.now() < end && p.child; await sleep(300)) if ((await once(p, '/health/ready', { json: true, timeoutMs: 3000 })).status === 200) return true;
      return false;
    }))).every(Boolean);
  }

  /** How often the running processes have taken the paths of an overload, to show that a flood reached them. */
  async paths() {
    const counts = {};
    for (const p of this.processes) {
      const text = await fetch(`http://127.0.0.1:${p.port + 2000}/metrics`).then((r) => r.text(), () => '');
      for (const [, name, n] of text.matchAll(/^gavel_paths_total.*"(passed_entries_on|filled_a_queue|proposed_a_copy)".* (\S+)$/gm)) counts[name] = (counts[name] ?? 0) + +n;
    }
    return counts;
  }

  stop() { for (const p of this.processes) p.child = null; for (const child of this.children) child.kill('SIGKILL'); }
}

module.exports = { Cluster, range, readJson };
