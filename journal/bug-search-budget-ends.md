# The simulator could not decide one history

Found by 20,000 random seeds on `b876e63`. For seed 4001078, the linearizability search ended at its budget of 1 million configurations, which says nothing about the history.
With a budget of 30 million it passed, after 65 s. The budget is unchanged, since it bounds the memory of each job. The other seeds passed.
