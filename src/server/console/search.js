// The search for groups. Every term must match: `column=value` exactly, a number any key, and a word part of one.

import {Exact} from './api.js';
import {textOf} from './dom.js';

const TERM = /(?:("(?:[^"]|"")*"|[^\s="]+)\s*=\s*)?("(?:[^"]|"")*"|'(?:[^']|'')*'(?!\S)|\S+)/g;

const quote = (text) => (/^[^\s="'<>!]+$/.test(text) ? text : `"${text.replaceAll('"', '""')}"`);
const unquote = (text) => (/^(["']).*\1$/s.test(text) ? text.slice(1, -1).replaceAll(text[0] + text[0], text[0]) : text);

// The search that finds just this row's group.
export const searchFor = (row, keys) => keys.map((key) => `${quote(key)}=${quote(textOf(row[key]))}`).join(' ');

// Numbers that are equal give one text: 3, 3.0 and +03. Anything else stays as it is.
function plain(text) {
  const [, sign, whole, fraction] = /^([+-]?)(?=\.?\d)0*(\d*)(?:\.(\d*?)0*)?$/.exec(text) ?? [];
  if (sign === undefined) return text;
  return `${sign === '-' && (whole || fraction) ? '-' : ''}${whole || 0}${fraction ? `.${fraction}` : ''}`;
}

const isNumber = (value) => typeof value === 'number' || value instanceof Exact;
const equals = (value, text) => (isNumber(value) ? plain(String(value)) === plain(text) : textOf(value) === text);

// Why a search finds nothing, if the fault may be its own.
export function faultOf(search, columns) {
  for (const [, column, term] of search.matchAll(TERM)) {
    if (/[<>!]$/.test(column ?? '') || (!column && /^[^"']*[<>=]/.test(term))) return 'search for a value, or for column=value';
    if (column && !columns.some(({name}) => name === unquote(column))) return `there is no column ${column}`;
  }
  return null;
}

// Returns a test for rows.
export function matcher(search, keys) {
  const tests = [...search.matchAll(TERM)].map(([, column, term]) => {
    const value = unquote(term);
    if (column) {
      const key = unquote(column);
      return (row) => key in row && equals(row[key], value);
    }
    const word = value.toLowerCase();
    const matches = (key) => (isNaN(textOf(key)) || isNaN(value) ? textOf(key).toLowerCase().includes(word) : equals(key, value));
    return (row) => keys.some((key) => matches(row[key]));
  });
  return (row) => tests.every((test) => test(row));
}
