# The packages lack the journal and the contributors' pages, so a link to one becomes plain text that says where to look.
s#\[([^]]*)\]\([./a-z]*(journal|contributing)/[^)]*\)#\1 (in the source)#g
