// The rule language. One token always decides the next step, which keeps parsing quick in a cold
// JVM. The grammar admits a little more than the language does (a missing window, a bare word as a
// value), because the checker can say how to mend those better than a parser can.
grammar Obl;

declaration : eventDeclaration | stateDeclaration | ruleDeclaration ;

eventDeclaration : 'event' name '(' (field (',' field)*)? ')' ;
field            : name ':' type=name ;
stateDeclaration : 'state' name '(' keys ')' 'from' turnsOn=name 'to' turnsOff=name ;
keys             : (name (',' name)*)? ;

ruleDeclaration : 'rule' name STRING? (forEach | label)* 'on' trigger 'expect' formula ;
forEach         : 'for' 'each' name 'in' (first=INT '..' last=INT | list) ;
label           : 'label' name '=' STRING ;
trigger         : name (':' event=name tests? 'at' place)? ;

formula     : disjunction ('implies' formula)? ;
disjunction : conjunction ('or' conjunction)* ;
conjunction : binary ('and' binary)* ;
binary      : unary (op=('until' | 'unless' | 'since') window? binary)? ;
unary
  : op=('not' | 'next' | 'previous' | 'eventually' | 'always' | 'once' | 'historically')
    window? unary                                                    # prefixed
  | op=('nodes' | 'count') window? '(' atom ')' comparison integer   # counted
  | '(' formula ')'                                                  # bracketed
  | atom                                                             # atomic
  ;
window : '[' from=integer ',' to=integer ']' ;

atom       : subject tests? 'at' place ;
tests      : '(' (test (',' test)*)? ')' ;
test       : name (comparison value | 'in' list) ;
list       : '[' value (',' value)* ']' ;
comparison : '==' | '!=' | '<' | '<=' | '>' | '>=' ;
value      : INT | STRING | PARAMETER | reference ;
place      : PARAMETER | reference ;
reference  : name ('.' member=name)? ;
integer    : INT | PARAMETER ;

// A file of tests is a series of scenarios.
scenario    : 'scenario' STRING 'through' INT step* expectation* ;
step        : epochs ':' what=name assignments? 'at' node=name ;
assignments : '(' (assignment (',' assignment)*)? ')' ;
assignment  : name '=' value ;
expectation : 'expect' ruleName=name ('at' node=name)? ('in' epochs)? ':' verdicts ;
verdicts    : name (',' name)* ;
epochs      : first=INT ('..' last=INT)? ;

// No word is reserved, but the subject of an atom cannot be one that begins a formula.
subject
  : NAME | 'event' | 'state' | 'from' | 'to' | 'rule' | 'for' | 'each' | 'in' | 'label' | 'on'
  | 'expect' | 'at' | 'implies' | 'or' | 'and' | 'until' | 'unless' | 'since' | 'scenario' | 'through'
  ;
name
  : NAME | 'event' | 'state' | 'from' | 'to' | 'rule' | 'for' | 'each' | 'in' | 'label' | 'on'
  | 'expect' | 'at' | 'implies' | 'or' | 'and' | 'until' | 'unless' | 'since' | 'scenario' | 'through'
  | 'not' | 'next' | 'previous' | 'eventually' | 'always' | 'once' | 'historically' | 'nodes'
  | 'count'
  ;

EVENT     : 'event' ;
STATE     : 'state' ;
RULE      : 'rule' ;
SCENARIO  : 'scenario' ;
NAME      : [A-Za-z_] [A-Za-z0-9_-]* ;
PARAMETER : '$' NAME ;
INT       : '-'? [0-9]+ ;
STRING    : '"' (~["\\\r\n] | '\\' ~[\r\n])* '"' ;
COMMENT   : '#' ~[\r\n]* -> skip ;
SPACE     : [ \t\r\n\f\uFEFF]+ -> skip ;
STRAY     : . ;
