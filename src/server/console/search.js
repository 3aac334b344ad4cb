// The search for groups. Every term must match: `column=value` exactly, a number any key, and a word part of one.

import {textOf} from './dom.js';

const TERM = /(?:("(?:[^"]|"")*"|[^\s="]+)=)?("(?:[^"]|"")*"|\S+)/g;

const quote = (text) => (/^[^\s="]+$/.test(text) ? text : `"${text.replaceAll('"', '""')}"`);
const unquote = (text) => (/^".*"$/s.test(text) ? text.slice(1, -1).replaceAll('""', '"') : text);

// The search that finds just this row's group.
export const searchFor = (row, keys) => keys.map((key) => `${quote(key)}=${quote(textOf(row[key]))}`).join(' ');

// Returns a test for rows.
export function matcher(search, keys) {
  const tests = [...search.matchAll(TERM)].map(([, column, term]) => {
    const value = unquote(term);
    if (column) {
      const key = unquote(column);
      return (row) => key in row && textOf(row[key]) === value;
    }
    const word = value.toLowerCase();
    const matches = (text) => (isNaN(text) || isNaN(value) ? text.toLowerCase().includes(word) : text === value);
    return (row) => keys.some((key) => matches(textOf(row[key])));
  });
  return (row) => tests.every((test) => test(row));
}
