// The rule language. One token always decides the next step, which keeps parsing quick in a cold
// JVM. The grammar admits a little more than the language does (a missing window, a bare word as a
// value), because the checker can say how to mend those better than a parser can.
grammar Obl;

// No word is reserved. Lookahead gives these types to words and brackets, by what follows them.
tokens { SUBJECT, TRUTH, BINDER, AGGREGATE, HAS, ORDER, VALUE_BRACKET }

declaration : epochDeclaration | eventDeclaration | stateDeclaration | ruleDeclaration ;

epochDeclaration : 'epoch' DURATION ;
eventDeclaration : 'event' path '(' (field (',' field)*)? ')' ;
field            : path ':' type=name ('(' scale=INT ')')? optional='?'? ('>=' least=INT)? ;
stateDeclaration : 'state' name '(' keys ')' 'from' turnsOn=path 'to' turnsOff=path ;
keys             : (path (',' path)*)? ;

ruleDeclaration : 'rule' name STRING? (forEach | label)* 'on' trigger 'expect' formula ;
forEach         : 'for' 'each' name 'in' (first=INT '..' last=INT | list) ;
label           : 'label' name '=' STRING ;
trigger         : name (':' event=path tests? 'at' place)? ;

formula     : disjunction ('implies' formula)? ;
disjunction : conjunction ('or' conjunction)* ;
conjunction : binary ('and' binary)* ;
binary      : unary (op=('until' | 'unless' | 'since') window? binary)? ;
unary
  : op=('not' | 'next' | 'previous' | 'eventually' | 'always' | 'once' | 'historically')
    window? unary                                    # prefixed
  | '(' formula ')'                                  # bracketed
  | 'from' name unary                                # anchored
  | op=BINDER window? name ':' atom 'then' unary     # binder
  | TRUTH                                            # truth
  | atom                                             # atomic
  | condition                                        # conditional
  ;
window : '[' from=span ',' to=span ']' ;
span   : INT | DURATION | PARAMETER ;

atom    : subject tests? 'at' place ;
subject : SUBJECT ('.' name)* ;
place   : PARAMETER | path ;
tests   : '(' (test (',' test)*)? ')' ;
test    : both ('or' both)* ;
both    : check ('and' check)* ;
check   : 'not' check | '(' test ')' | ORDER name | condition ;

condition
  : HAS path
  | left=value
    ( comparison right=value
    | 'not'? 'in' list
    | 'like' pattern=(STRING | PARAMETER) (folding='ignoring' 'case')?
    )
  ;
comparison : '==' | '!=' | '<' | '<=' | '>' | '>=' ;
list       : '[' literal (',' literal)* ']' ;
literal    : INT | DECIMAL | DURATION | STRING | PARAMETER | path ;
value      : product (operators+=('+' | '-') product)* ;
product    : factor (operators+=('*' | '/' | '%') factor)* ;
factor
  : constant=(INT | DECIMAL | DURATION | STRING | PARAMETER)
  | VALUE_BRACKET value ')'
  | aggregate
  | reference
  ;
aggregate : AGGREGATE window? '(' (summed=path 'of')? atom ')' ;
reference : NAME ('.' name)* ;
path      : name ('.' name)* ;

// A file of tests is a series of scenarios.
scenario    : 'scenario' STRING 'through' INT step* expectation* ;
step        : epochs ':' what=path assignments? 'at' node=name ;
assignments : '(' (assignment (',' assignment)*)? ')' ;
assignment  : path '=' literal ;
expectation : 'expect' ruleName=name ('at' node=name)? ('in' epochs)? ':' verdicts ;
verdicts    : name (',' name)* ;
epochs      : first=INT ('..' last=INT)? ;

name
  : NAME | 'event' | 'state' | 'from' | 'to' | 'rule' | 'for' | 'each' | 'in' | 'label' | 'on'
  | 'expect' | 'at' | 'implies' | 'or' | 'and' | 'until' | 'unless' | 'since' | 'scenario' | 'through'
  | 'not' | 'next' | 'previous' | 'eventually' | 'always' | 'once' | 'historically' | 'nodes'
  | 'count' | 'epoch' | 'then' | 'of' | 'like' | 'ignoring' | 'case'
  ;

EPOCH     : 'epoch' ;
EVENT     : 'event' ;
STATE     : 'state' ;
RULE      : 'rule' ;
SCENARIO  : 'scenario' ;
NOT       : 'not' ;
NAME      : [A-Za-z_] [A-Za-z0-9_-]* ;
PARAMETER : '$' NAME ;
INT       : '-'? [0-9]+ ;
DECIMAL   : INT '.' [0-9]+ ;
// In "< 2since[0,1]" the s begins a word.
DURATION  : INT ('ms' | [smhd]) {!Character.isLetterOrDigit(_input.LA(1)) && "_-".indexOf(_input.LA(1)) < 0}? ;
STRING    : '"' (~["\\\r\n] | '\\' ~[\r\n])* '"' ;
COMMENT   : '#' ~[\r\n]* -> skip ;
SPACE     : [ \t\r\n\f\uFEFF]+ -> skip ;
STRAY     : . ;
