// Requests to the node that served the page.

// Thrown when the node answered, with an error.
export class Refusal extends Error {}

// A number that a double would change stays the text that it came as.
const parse = (json) => JSON.parse(json, (_, value, context) =>
  typeof value === 'number' && context && context.source !== String(value) ? context.source : value);

async function request(path, options) {
  // A relative address would inherit a password from the page's own, which fetch() refuses.
  const response = await fetch(new URL(path, location.origin + location.pathname), options);
  if (!response.ok) throw new Refusal((await response.json()).error.message);
  return response;
}

export const get = async (path) => parse(await (await request(path)).text());

export const sql = async (text, signal) =>
  parse(await (await request('v1/sql', {method: 'POST', body: text, signal})).text());

// Rows as objects.
export async function select(text) {
  const {columns, rows} = await sql(text, AbortSignal.timeout(12000));
  return rows.map((row) => Object.fromEntries(columns.map(({name}, index) => [name, row[index]])));
}

export const quoteName = (name) => `"${name.replaceAll('"', '""')}"`;
export const quoteText = (text) => `'${text.replaceAll("'", "''")}'`;

export async function* subscribe(parameters, signal) {
  const response = await request(`v1/subscribe?${new URLSearchParams(parameters)}`, {signal});
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  let rest = '';
  for (let piece; !(piece = await reader.read()).done;) {
    const lines = piece.value.split('\n');
    lines[0] = rest + lines[0];
    rest = lines.pop();
    yield* lines.map(parse);
  }
}

export const sleep = (millis) => new Promise((resolve) => setTimeout(resolve, millis));
