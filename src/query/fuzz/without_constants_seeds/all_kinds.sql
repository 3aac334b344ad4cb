SELECT 'a''b', E'c\'d'
  'e\'f', U&'g' UESCAPE '!', b'1', $t$ h $$ $t$, "i'j" /* k /* l */ ' */, 1.5e-3, $2 -- m'
FROM t WHERE x IS NOT TRUE
