// Requests to the node that served the page.

import {fetchSignedIn} from './sign-in.js';

// Thrown when the node answered, with an error. `completed` has the tags of the statements before a failed one,
// and `position` the character at which a syntax error is.
export class Refusal extends Error {
  constructor({error, completed = [], position}) {
    super(error.message);
    this.code = error.code;
    this.completed = completed;
    this.position = position;
  }
}

// A number that a double would change. It keeps the digits that it came with.
export class Exact {
  #digits;

  constructor(digits) { this.#digits = digits; }

  toString() { return this.#digits; }
  toJSON() { return JSON.rawJSON(this.#digits); }
}

const parse = (json) => JSON.parse(json, (_, value, {source}) =>
  (typeof value === 'number' && source !== String(value) ? new Exact(source) : value));

const NOT_MODIFIED = 304;

async function request(path, options) {
  if (!JSON.rawJSON) throw new Refusal({error: {code: '0A000', message: 'This browser would round numbers. Use a newer one.'}});
  // A relative address would inherit a password from the page's own, which fetch() refuses.
  const response = await fetchSignedIn(new URL(path, location.origin + location.pathname), options);
  if (!response.ok && response.status !== NOT_MODIFIED) throw new Refusal(await response.json());
  return response;
}

async function* linesOf(response, watched = (read) => read) {
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  let rest = '';
  for (let piece; !(piece = await watched(reader.read())).done;) {
    const lines = piece.value.split('\n');
    lines[0] = rest + lines[0];
    rest = lines.pop();
    for (const line of lines) yield parse(line);
  }
}

const fetched = new Map(); // By path, the last reply and its tag.

export async function get(path) {
  const last = fetched.get(path);
  const response = await request(path, {headers: last ? {'If-None-Match': last.tag} : {}});
  if (response.status === NOT_MODIFIED) return last.reply;
  const reply = parse(await response.text());
  fetched.set(path, {reply, tag: response.headers.get('ETag')});
  return reply;
}

const PARQUET = 'application/vnd.apache.parquet';
const isParquet = (response) => response.headers.get('Content-Type') === PARQUET;

// The reply is one line. Reading no further finds the error that ends a broken stream.
export async function sql(text, signal, parameters = {}) {
  const response = await request(`v1/sql?${new URLSearchParams(parameters)}`, {method: 'POST', body: text, signal});
  if (isParquet(response)) {
    await response.body.cancel();
    throw new Refusal({error: {message: 'The last statement gives a Parquet file. Use Download for that.'}});
  }
  const {value: reply} = await linesOf(response).next();
  if (reply.error) throw new Refusal(reply);
  return reply;
}

const NO_WRITES = ['SET default_transaction_read_only = on;', 'SET transaction_read_only = on;'];

// The last statement's rows as a file. One without rows gives what sql() does. Every write is refused.
export async function parquet(text, signal) {
  const start = NO_WRITES.join('');
  const options = {method: 'POST', body: start + text, headers: {Accept: PARQUET}, signal};
  const response = await request('v1/sql', options).catch((error) => {
    error.completed?.splice(0, NO_WRITES.length);
    if (error.position) error.position -= start.length;
    throw error;
  });
  if (!isParquet(response)) return parse(await response.text());
  // A file has no place for an error, so the node breaks it off.
  const message = 'The file broke off, since the query failed or the connection was lost. Nothing was saved.';
  return {file: await response.blob().catch(() => { throw new Refusal({error: {message}}); })};
}

// Rows as objects.
export async function select(text) {
  const {columns, rows} = await sql(text, AbortSignal.timeout(12000));
  return rows.map((row) => Object.fromEntries(columns.map(({name}, index) => [name, row[index]])));
}

export const quoteName = (name) => `"${name.replaceAll('"', '""')}"`;
export const quoteText = (text) => `'${text.replaceAll("'", "''")}'`;

// A condition that each word of `search` is part of one of the columns, in either case, or of the expressions
// that `more` gives for the word.
export function containing(search, columns, more = () => []) {
  const inAny = (word) => [...columns.map(quoteName), ...more(word)]
    .map((value) => `strpos(lower((${value})::text), lower(${quoteText(word)})) > 0`).join(' OR ');
  return (search.match(/\S+/g) ?? []).map((word) => `(${inAny(word)})`).join(' AND ') || 'true';
}

// A subscription has progress to report every 2 s.
const SILENCE_MILLIS = 7000;

// Throws a TimeoutError if the node goes silent.
export async function* subscribe(parameters, signal) {
  const ended = new AbortController();
  async function watched(promise) {
    const timer = setTimeout(() => ended.abort(new DOMException('silence', 'TimeoutError')), SILENCE_MILLIS);
    try {
      return await promise;
    } catch (error) {
      throw ended.signal.reason ?? error;
    } finally {
      clearTimeout(timer);
    }
  }
  try {
    const options = {signal: AbortSignal.any([signal, ended.signal])};
    const response = await watched(request(`v1/subscribe?${new URLSearchParams(parameters)}`, options));
    for await (const message of linesOf(response, watched)) {
      signal.throwIfAborted();
      if (message.type === 'error') throw new Refusal(message);
      yield message;
    }
    throw new Error('the subscription has ended');
  } finally {
    ended.abort();
  }
}

export const sleep = (millis) => new Promise((resolve) => setTimeout(resolve, millis));
