// One window of a view, built up from a subscription's messages.

import {isNumeric} from './dom.js';

export const ROWS_SHOWN = 100;
const ROWS_KEPT = 50000;

const names = (columns) => columns.map(({name}) => name);
export const keysOf = (view) => names(view.columns.filter(({role}) => role === 'key'));
export const measuresOf = (view) => names(view.columns.filter(({role, type}) => role === 'aggregate' && isNumeric(type)));

export const isOpen = (status) => status === 'provisional' || status === 'incomplete';

// Without a measure, each row counts as 1.
const valueOf = (row, measure) => (measure ? Number(row[measure] ?? NaN) : 1);

export function greatest(rows, measure) {
  const rank = (row) => (Number.isNaN(valueOf(row, measure)) ? -Infinity : valueOf(row, measure));
  return rows.toSorted((a, b) => rank(b) - rank(a) || 0).slice(0, ROWS_SHOWN);
}

function summarize(rows, measure, {count = 0, sum = 0, least = Infinity, most = -Infinity} = {}) {
  for (const row of rows) {
    const value = valueOf(row, measure);
    if (!Number.isFinite(value)) continue;
    count += 1;
    sum += value;
    least = Math.min(least, value);
    most = Math.max(most, value);
  }
  return {count, sum, least, most};
}

export class Window {
  #view;
  #keys;
  #rows = new Map(); // By identity: {row, copies}
  #folded = new Map(); // By measure: the summary of the rows that are no longer kept.
  #superseded = true; // The next message starts the window afresh.
  #whole = true; // The edition that is arriving has all the rows, and not just those that changed.
  // A revision has changed rows that were no longer kept, so nothing is known until the window comes whole again.
  unknown = false;
  isOutdated = false; // Its records have changed, and its new rows have not come yet.

  constructor(view) {
    this.#view = view;
    this.#keys = keysOf(view);
  }

  get isOpen() { return isOpen(this.status); }
  get keepsAllRows() { return !this.#folded.size && !this.unknown; }

  get isSuperseded() { return this.#superseded; }

  // A new subscription sends it whole, or not at all if it no longer has rows.
  supersede() { this.#superseded = true; }

  // A final replaces the window. A revision has only the rows that changed. Takes those that pass `wanted`.
  apply(message, wanted) {
    const continues = this.more && !this.#superseded;
    ({window_start: this.start, window_end: this.end, status: this.status, more: this.more, error: this.error,
      missing_feeds: this.missingFeeds} = message);
    if (!continues) this.#whole = this.#superseded || !this.isOpen;
    if (!continues && this.#whole) this.#clear(false);
    this.#superseded = this.isOutdated = false;
    if (this.error) return this.#clear(false); // It has no rows.
    if (!this.#whole && !this.keepsAllRows) return this.#clear(true);

    for (const row of [...message.removed, ...message.replaced ?? []]) this.#add(row, -1);
    // A group's new values may no longer be wanted.
    for (const row of message.rows) this.#add(row, wanted(row) ? 1 : 0);
    if (this.#rows.size > ROWS_KEPT) this.#fold();
  }

  rows(wanted) {
    return [...this.#rows.values()].flatMap(({row, copies}) => (wanted(row) ? Array(copies).fill(row) : []));
  }

  summary(measure, wanted) { return summarize(this.rows(wanted), measure, this.#folded.get(measure)); }

  #clear(unknown) {
    this.#rows.clear();
    this.#folded.clear();
    this.unknown = unknown;
  }

  // Where rows do not show their group, only all their values tell them apart, and some may be alike.
  #add(row, copies) {
    const identity = JSON.stringify(this.#view.shows_groups ? this.#keys.map((key) => row[key]) : row);
    if (!this.#view.shows_groups) copies += this.#rows.get(identity)?.copies ?? 0;
    if (copies > 0) this.#rows.set(identity, {row, copies});
    else this.#rows.delete(identity);
  }

  // Keeps only the rows that could be shown, and a summary of the rest.
  #fold() {
    const all = this.rows(() => true);
    const measures = ['', ...measuresOf(this.#view)];
    const kept = new Set(measures.flatMap((measure) => greatest(all, measure)));
    const rest = all.filter((row) => !kept.has(row));
    for (const measure of measures) this.#folded.set(measure, summarize(rest, measure, this.#folded.get(measure)));
    for (const [identity, {row}] of this.#rows) if (!kept.has(row)) this.#rows.delete(identity);
  }
}
