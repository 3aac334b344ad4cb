// Building the page. Everything from the cluster goes in as text, never as markup.

export const $ = (selector) => document.querySelector(selector);

export function element(tag, properties, ...children) {
  const made = Object.assign(document.createElement(tag), properties);
  made.append(...children);
  return made;
}

export const badge = (kind, text = kind) => element('span', {className: `badge ${kind}`}, text);
export const color = (name) => getComputedStyle(document.body).getPropertyValue(`--${name}`);
export const isNumeric = (type) => /^(smallint|integer|bigint|numeric|real|double)/.test(type ?? '');
export const textOf = (value) => (typeof value === 'object' && value !== null ? JSON.stringify(value) : String(value));

// `columns` have a name and perhaps a type. A value may be an element.
export function table(columns, rows) {
  const align = columns.map(({type}) => (isNumeric(type) ? 'number' : ''));
  const cell = (value, index) => (value === null
    ? element('td', {className: `null ${align[index]}`}, 'null')
    : element('td', {className: align[index]}, value instanceof Node ? value : textOf(value)));
  const names = columns.map(({name}, index) => element('th', {className: align[index]}, name));
  return element('table', {},
    element('thead', {}, element('tr', {}, ...names)),
    element('tbody', {}, ...rows.map((row) => element('tr', {}, ...row.map(cell)))));
}

// Keeps the choice if it is still there. Returns whether it changed.
export function setChoices(select, choices) {
  const before = select.value;
  if (JSON.stringify([...select.options].map(({value}) => value)) === JSON.stringify(choices)) return false;
  select.replaceChildren(...choices.map((choice) => new Option(choice, choice, false, choice === before)));
  return select.value !== before;
}

export const count = (number) => Number(number).toLocaleString('en', {maximumFractionDigits: 0});
export const compact = (number) => Number(number).toLocaleString('en', {notation: 'compact', maximumSignificantDigits: 3});

function scaled(number, units) {
  const [size, unit] = units.findLast(([least]) => Math.abs(number) >= 2 * least) ?? units[0];
  return `${(number / size).toLocaleString('en', {maximumFractionDigits: 1})} ${unit}`;
}
export const bytes = (number) => scaled(number, ['B', 'KiB', 'MiB', 'GiB', 'TiB'].map((unit, power) => [1024 ** power, unit]));
export const duration = (seconds) => scaled(seconds, [[1, 's'], [60, 'min'], [3600, 'h'], [86400, 'days']]);

// In UTC, with the date unless that is today's.
export function time(timestamp) {
  if (!timestamp) return '–';
  const [date, rest] = timestamp.split('T');
  return (new Date().toISOString().startsWith(date) ? '' : `${date} `) + rest.slice(0, 8);
}
