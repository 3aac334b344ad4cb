// Follows one view, and keeps its recent windows.

import {Refusal, sleep, subscribe} from './api.js';
import {$} from './dom.js';
import {Window, isOpen} from './window.js';

export const CLOSED_KEPT = 30;
// A browser opens six connections to a node, for all its tabs together, and the other panels need some.
const TURNS = ['subscription 1', 'subscription 2', 'subscription 3'];
const TURN_MILLIS = 1000;
const EARLIEST = Date.parse('0001-01-01');

const isUnseen = () => document.hidden || $('main').hidden;
const endOf = (window) => Date.parse(window.end);
const iso = (millis) => new Date(millis).toISOString();

// Runs `work` once this tab has one of the turns.
async function inTurn(signal, work) {
  if (!navigator.locks) return work(); // Behind a proxy that has no TLS.
  const granted = new AbortController();
  const options = {signal: AbortSignal.any([signal, granted.signal])};
  let done;
  await Promise.allSettled(TURNS.map((turn) => navigator.locks.request(turn, options, () => {
    granted.abort();
    return done ? null : (done = work());
  })));
  await done;
}

const othersWait = async () => (await navigator.locks?.query())?.pending.length > 0;

export class Follower {
  #view;
  #wanted;
  #listener;
  #slides;
  #windows = new Map(); // By their end.
  #cursor = null;
  #stopped = new AbortController();
  // These are times in milliseconds, or null while they are not known.
  #from = null; // Windows that end by then are not kept.
  #newest = null; // The end of the view's newest final when the first subscription began.
  #through = null; // Every final that ends by then has come.
  #changed = null; // {start, end}: a period whose windows must be read again.
  #hasProgressed = false;

  // Keeps only the rows that pass `wanted`, and looks back so many `slides` from the newest final.
  // `listener` has changed(), progressed(message) and failed(error).
  constructor(view, wanted, slides, listener) {
    this.#view = view;
    this.#wanted = wanted;
    this.#slides = slides;
    this.#listener = listener;
    this.#run();
  }

  get windows() { return [...this.#windows.values()].sort((a, b) => endOf(a) - endOf(b)); }

  // Of the windows that end after `from`, and by `through`, those that are not in `windows` have no rows.
  get from() { return this.#from === null ? null : iso(this.#from); }
  get through() { return this.#through === null ? null : iso(this.#through); }
  // Otherwise windows are still being read, at first or again.
  get isCurrent() { return this.#hasProgressed && !this.#changed && (this.#newest === null || this.#through >= this.#newest); }
  get hasRoomForOlder() { return this.#from !== null && this.#from > EARLIEST && this.#closed().length < CLOSED_KEPT; }

  stop() { this.#stopped.abort(); }

  #closed() { return this.windows.filter((window) => !window.isOpen); }

  async #run() {
    const {signal} = this.#stopped;
    while (!signal.aborted) {
      const began = performance.now();
      try {
        await (isUnseen() ? sleep(300) : inTurn(signal, () => (this.#changed ? this.#readAgain() : this.#listen())));
      } catch (error) {
        if (signal.aborted) return;
        if (error instanceof Refusal && !/^(57|28)/.test(error.code)) this.#forget();
        // A subscription ends with the token that began it, and goes on with the next.
        if (error.code === '28P01' && performance.now() - began > TURN_MILLIS) continue;
        this.#listener.failed(error);
        await sleep(2000);
      }
    }
  }

  // The cursor is of no more use, and the windows may be another view's.
  #forget() {
    this.#cursor = this.#from = this.#newest = this.#through = this.#changed = null;
    this.#hasProgressed = false;
    this.#windows.clear();
    this.#listener.changed();
  }

  #subscribe(parameters) { return subscribe({view: this.#view.name, ...parameters}, this.#stopped.signal); }

  // Returns when this tab should give up its turn, or has to subscribe in another way.
  async #listen() {
    const began = performance.now();
    for (const window of this.#windows.values()) window.supersede();
    for await (const message of this.#subscribe(this.#cursor ? {after: this.#cursor} : this.from && {from: this.from})) {
      if (this.#from === null && message.type !== 'changed' && this.#startBefore(message)) return;
      const hasHadTurn = performance.now() - began > TURN_MILLIS;
      if (message.type === 'window') this.#apply(message);
      if (message.type === 'changed') this.#noteChange(message);
      if (message.type === 'progress') this.#progress(message, hasHadTurn);
      if (message.type !== 'progress' && message.cursor) this.#cursor = message.cursor;
      this.#listener.changed();
      if (message.type === 'progress' && (isUnseen() || (hasHadTurn && (this.#changed || await othersWait())))) return;
    }
  }

  // A subscription starts with the newest final, however old. That tells where the chart's history ends.
  #startBefore({window_end: windowEnd, final_through: through, status}) {
    const end = Date.parse(windowEnd ?? through);
    if (Number.isNaN(end)) return false;
    this.#from = Math.max(end - this.#slides * this.#view.slide_seconds * 1000, EARLIEST);
    if (!isOpen(status)) this.#newest = end;
    this.#cursor = null;
    this.#hasProgressed = false;
    return true;
  }

  // A restated window may be older than the chart, and would suggest that those in between have no rows.
  #apply(message) {
    const end = message.window_end;
    if (Date.parse(end) <= this.#from) return;
    if (!this.#windows.has(end)) this.#windows.set(end, new Window(this.#view));
    this.#windows.get(end).apply(message, this.#wanted);
    for (const old of this.#closed().slice(0, -CLOSED_KEPT)) {
      this.#windows.delete(old.end);
      this.#from = endOf(old);
    }
  }

  #noteChange(message) {
    if (this.#from === null) return;
    const periodStart = Date.parse(message.window_start) || EARLIEST;
    const start = Math.max(periodStart, this.#from);
    const newest = Math.max(this.#through ?? EARLIEST, ...this.#closed().map(endOf));
    const end = Math.min(Date.parse(message.window_end) || Infinity, newest);
    if (start >= end) return;
    this.#changed = {start: Math.min(start, this.#changed?.start ?? start), end: Math.max(end, this.#changed?.end ?? end)};
    for (const window of this.#closed()) window.isOutdated ||= Date.parse(window.start) >= periodStart && endOf(window) <= end;
  }

  // The cursor stays where it is, so that no other change is missed meanwhile.
  async #readAgain() {
    const {start, end} = this.#changed;
    for (const window of this.#closed()) window.supersede();
    for await (const message of this.#subscribe({emit: 'final', from: iso(start)})) {
      if (message.type === 'window' && Date.parse(message.window_end) <= end) this.#apply(message);
      this.#listener.changed();
      if (Date.parse(message.final_through) >= end) break;
    }
    for (const window of this.#closed()) if (window.isOutdated) this.#windows.delete(window.end); // It has no rows now.
    this.#changed = null;
    this.#listener.changed();
  }

  // Drops open windows that turned out to have no rows, and so got no final, or no message from a new subscription.
  #progress(message, hasHadTurn) {
    if (message.final_through) this.#through = Date.parse(message.final_through);
    this.#hasProgressed = true;
    for (const window of this.windows) {
      const isPast = this.#through !== null && endOf(window) <= this.#through;
      if (window.isOpen && (isPast || (window.isSuperseded && hasHadTurn))) this.#windows.delete(window.end);
    }
    this.#listener.progressed(message);
  }
}
