// Follows one view, and keeps its recent windows.

import {Refusal, sleep, subscribe} from './api.js';
import {Window} from './window.js';

const CLOSED_KEPT = 30;
// A browser opens six connections to a node, for all its tabs together, and the other panels need some.
const TURNS = ['subscription 1', 'subscription 2', 'subscription 3'];
const TURN_MILLIS = 1000;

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
  #windows = new Map(); // By their end.
  #resume = null; // The parameters that say where a subscription starts.
  #stopped = new AbortController();

  // Keeps only the rows that pass `wanted`. `listener` has changed(), progressed(message) and failed(error).
  constructor(view, wanted, listener) {
    this.#view = view;
    this.#wanted = wanted;
    this.#listener = listener;
    this.#run();
  }

  get windows() { return [...this.#windows.values()].sort((a, b) => Date.parse(a.end) - Date.parse(b.end)); }

  stop() { this.#stopped.abort(); }

  async #run() {
    const {signal} = this.#stopped;
    while (!signal.aborted) {
      try {
        await (document.hidden ? sleep(300) : inTurn(signal, () => this.#listen()));
      } catch (error) {
        if (signal.aborted) return;
        if (error instanceof Refusal && !error.code.startsWith('57')) this.#forget();
        this.#listener.failed(error);
        await sleep(2000);
      }
    }
  }

  // The cursor is of no more use, and the windows may be another view's.
  #forget() {
    this.#resume = null;
    this.#windows.clear();
    this.#listener.changed();
  }

  // Returns when this tab should give up its turn.
  async #listen() {
    const began = performance.now();
    const ended = new AbortController();
    const signal = AbortSignal.any([this.#stopped.signal, ended.signal]);
    for (const window of this.#windows.values()) window.supersede();
    try {
      for await (const message of subscribe({view: this.#view.name, ...this.#resume}, signal)) {
        if (signal.aborted) return;
        if (message.type === 'error') throw new Refusal(message);
        if (!this.#resume && this.#startBefore(message.window_end ?? message.final_through)) {
          ended.abort();
          return await this.#listen();
        }
        if (message.type === 'window') {
          this.#apply(message);
        } else {
          const hasHadTurn = performance.now() - began > TURN_MILLIS;
          this.#progress(message, hasHadTurn);
          if (document.hidden || (hasHadTurn && await othersWait())) return;
        }
      }
      throw new Error('the subscription has ended');
    } finally {
      ended.abort();
    }
  }

  // A subscription starts with the newest final, however old. That tells where the chart's history ends.
  #startBefore(end) {
    if (!end) return false;
    const from = Math.max(Date.parse(end) - CLOSED_KEPT * this.#view.slide_seconds * 1000, Date.parse('0001-01-01'));
    this.#resume = {from: new Date(from).toISOString()};
    this.#windows.clear();
    return true;
  }

  #apply(message) {
    const end = message.window_end;
    if (!this.#windows.has(end)) this.#windows.set(end, new Window(this.#view));
    this.#windows.get(end).apply(message, this.#wanted);
    if (message.cursor) this.#resume = {after: message.cursor};
    for (const old of this.windows.filter(({isOpen}) => !isOpen).slice(0, -CLOSED_KEPT)) this.#windows.delete(old.end);
    this.#listener.changed();
  }

  // Drops open windows that turned out to have no rows, and so got no final, or no message from a new subscription.
  #progress(message, hasHadTurn) {
    for (const {end, isOpen, isSuperseded} of this.windows) {
      const isPast = Date.parse(end) <= Date.parse(message.final_through);
      if (isOpen && (isPast || (isSuperseded && hasHadTurn))) this.#windows.delete(end);
    }
    this.#listener.progressed(message);
    this.#listener.changed();
  }
}
