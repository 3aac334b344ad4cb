// Building the page. Everything from the cluster goes in as text, never as markup.

import {recall, remember} from './address.js';

export const $ = (selector) => document.querySelector(selector);

export function element(tag, properties, ...children) {
  const made = Object.assign(document.createElement(tag), properties);
  made.append(...children);
  return made;
}

export const badge = (kind, text = kind) => element('span', {className: `badge ${kind}`}, text);
export const color = (name) => getComputedStyle(document.body).getPropertyValue(`--${name}`);
export const onNewColors = (listener) => matchMedia('(prefers-color-scheme: dark)').addEventListener('change', listener);
export const isNumeric = (type) => /^(smallint|integer|bigint|numeric|real|double)/.test(type ?? '');
export const textOf = (value) => (typeof value === 'object' && value !== null ? JSON.stringify(value) : String(value));

// A long text opens on a click.
function folded(text, lengthMax) {
  if (text.length <= lengthMax && !text.includes('\n')) return text;
  const start = text.slice(0, lengthMax).split('\n')[0];
  return element('details', {}, element('summary', {}, `${start}…`), element('div', {}, text));
}

// `columns` have a name and perhaps a type. A value may be an element.
export function table(columns, rows, lengthMax = 60) {
  const align = columns.map(({type}) => (isNumeric(type) ? 'number' : ''));
  const print = columns.map(({type}) => (type === 'jsonb' ? JSON.stringify : textOf));
  const cell = (value, index) => (value === null
    ? element('td', {className: `null ${align[index]}`}, 'null')
    : element('td', {className: align[index]}, value instanceof Node ? value : folded(print[index](value), lengthMax)));
  const names = columns.map(({name}, index) => element('th', {className: align[index]}, name));
  return element('table', {},
    element('thead', {}, element('tr', {}, ...names)),
    element('tbody', {}, ...rows.map((row) => element('tr', {}, ...row.map(cell)))));
}

// Changes only what differs, so that the focus and the scroll position stay.
function patch(parent, children) {
  children.forEach((child, index) => {
    const old = parent.childNodes[index];
    if (old?.isEqualNode(child)) return;
    if (!old) return parent.append(child);
    if (old.nodeName !== child.nodeName || !(old instanceof Element)) return old.replaceWith(child);
    for (const name of old.getAttributeNames()) if (!child.hasAttribute(name)) old.removeAttribute(name);
    for (const {name, value} of child.attributes) old.setAttribute(name, value);
    patch(old, [...child.childNodes]);
  });
  while (parent.childNodes.length > children.length) parent.lastChild.remove();
}

const waiting = new Map(); // What each container is to show next.

const isInUse = (container) => container.matches(':active, :has(details[open])')
  || (!getSelection().isCollapsed && getSelection().containsNode(container, true));

function showWaiting() {
  for (const [container, children] of waiting) {
    container.classList.toggle('held', isInUse(container) && !container.matches(':active'));
    if (isInUse(container)) continue;
    waiting.delete(container);
    patch(container, children);
  }
}
for (const event of ['pointerup', 'selectionchange', 'toggle']) {
  document.addEventListener(event, () => setTimeout(showWaiting), {capture: true});
}

// Replaces a container's children, as soon as the user is not pressing, selecting or reading something in it.
export function show(container, ...children) {
  waiting.set(container, children.map((child) => (child instanceof Node ? child : new Text(child))));
  showWaiting();
}

// Empties a container at once, since what the user is reading there belongs to something else.
export function clear(container) {
  waiting.delete(container);
  container.classList.remove('held');
  container.replaceChildren();
}

// Lets the next show() through, since the user has asked for something else.
export function release(container) {
  if (isInUse(container)) clear(container);
}

export function note(container, text, kind = '') {
  container.className = `note ${kind}`;
  show(container, text);
}

// Keeps the choice if it is still there, or else takes the one in the page's address.
export function setChoices(select, choices) {
  if (JSON.stringify([...select.options].map(({value}) => value)) === JSON.stringify(choices)) return;
  const chosen = choices.includes(select.value) ? select.value : recall(select.id);
  select.replaceChildren(...choices.map((choice) => new Option(choice, choice, false, choice === chosen)));
  select.onchange = () => remember(select.id, select.value);
}

// Ties a field to the page's address. `changed` is called once the user has stopped typing.
export function bindField(field, changed) {
  const linked = recall(field.id);
  if (linked && (!field.options || [...field.options].some(({value}) => value === linked))) field.value = linked;
  let typing;
  field.addEventListener(field.options ? 'change' : 'input', () => {
    remember(field.id, field.value);
    clearTimeout(typing);
    typing = setTimeout(changed, field.options ? 0 : 250);
  });
}

// Further digits of a sum of doubles would be noise, unless it is a whole number that a double holds.
export function precise(number) {
  if (Number.isSafeInteger(number)) return number.toLocaleString('en');
  const isExact = !Number.isInteger(number) && Number(number.toPrecision(12)) === number;
  return `${isExact ? '' : '≈ '}${number.toLocaleString('en', {maximumSignificantDigits: 12})}`;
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
export function time(timestamp, {withDate, withFraction} = {}) {
  if (!timestamp) return '–';
  const [date, rest] = timestamp.split('T');
  if (!rest) return timestamp; // An infinity.
  const fraction = withFraction ? (rest.match(/\.\d+/)?.[0] ?? '.').padEnd(4, '0') : '';
  return (!withDate && new Date().toISOString().startsWith(date) ? '' : `${date} `) + rest.slice(0, 8) + fraction;
}
